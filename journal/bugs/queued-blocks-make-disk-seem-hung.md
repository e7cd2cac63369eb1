# Blocks behind a stopped one made a healthy disk seem hung

**Found by** `RandomNightsTest`'s sweep, once it audited nights with faults.

**How it showed.** After an outage of the network, fetches were held for up to 100 s at a disk with a few seconds of work. The agent took that disk for hung, or measured it at under 3 MB/s of its 150.

**Cause.** The simulated agent says that a fetch is held back only once the server has come to it. A released block behind that one was not held back, so the gate took it to be waiting for the disk.
The real agent says so of all that the server has, at its next tick, and the bug has not been shown there.

**Fix.** The scheduler keeps each connection's released fetches in order. Only the first can be waiting for its disk.

**Test.** `SwampedDiskTest.blocksBehindOneThatAReaderDoesNotTakeMakeNoDiskSeemHung`, `RandomNightsTest.aNightWhoseNetworkFailsForAMinuteKeepsEveryPromise`.
The tests' host had hidden this, by calling all of a connection's fetches held back. It now does as the simulated agent does.
