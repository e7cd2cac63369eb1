# A simulated restart made a healthy disk seem hung

**Found by** a sweep of 8,000 random nights. In seed 5004347 fetches were held for 62 s at a disk with 3 s of work.

**Cause.** The simulator told a new agent of the open fetches in order of arrival, and not in the order in which the server sends them. It calls only the one that is being sent held back.
So with the network down, the scheduler took another for the first on its connection, and that seemed to wait for the disk. A real agent calls all of a connection's blocks held back.

**Fix.** The simulator tells of them in the server's order.

**Test.** `RandomNightsTest.aNightWhoseAgentRestartsWhileItsNetworkIsDownKeepsEveryPromise`.
