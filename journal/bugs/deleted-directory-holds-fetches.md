# Fetches of a deleted directory failed only after 74 s

**Found by** a model that kept a record of clients' requests.

**How it showed.** An executor's directory was deleted while its fetches were held. They failed after 74 s, where 0.3.0 took 2, and intact fetches to disk on that connection waited as long. With small blocks it took 99 s.

**Cause.** [The wait for a directory that may return](../looking-up-on-arrival.md#a-deleted-directory) began anew for each answer. The agent releases a connection's next requests only as its answers leave.

**Fix.** Once an answer has waited in vain, no request that its connection had made by then waits. The same fetches fail after 15.6 s.

**Cost.** If another directory is away for a moment just as such a request is released, that request is refused too. Requests are still held at an idle disk during the one wait, for 5.7 s in that run.

**Test.** `MissingFilesIT.heldFetchesWaitOnlyOnceForADirectoryThatStaysAway`.
