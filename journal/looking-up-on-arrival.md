# A held block is looked up when its request comes

**Problem.** Spark's service looks a block up when it gets the request, and refuses for good if that fails. It opens the file later, and closes the connection if that fails, after which the client tries again.
A hold moved the look-up, so an outage turned a retried error into a final one. Guessing from the refusal's words and time bred three more bugs.

**Decision.** The hook replaces each stream's iterator of blocks with one that runs Spark's own ahead, as far as requests are held. Spark then answers each released request with what it would have found at once.
One thread does the look-ups, and ends when idle. If it was kept waiting for 200 ms by a slow or hung disk, a failed look-up [is tried again](bugs/failed-disk-fails-healthy-fetches.md), unless the file's directory proves a deletion.

| What it costs | |
|---|---|
| Memory | A held request is charged 224 bytes in place of 160, and each file's name once |
| A fourth thread | While requests are held |
| Reads of indexes that nobody has cached | They come at the request and not at its release, one at a time |
| Five private fields of Spark's | The hook stands aside in a Spark that lacks them. `isBufferMaterializedOnNext` came in 2022 with SPARK-38683, so every release that the hook knows has it |

| Rejected on paper | Why |
|---|---|
| Holding answers in place of requests | The look-up would be on the server's thread, which a hung disk would stop for the healthy ones |
| Closing the connection for every refusal of a held request | A dead disk or a dropped partition would use up the retries of the connection's other fetches |
| A look-up thread for each of the server's | It is exact, but puts dozens of unscheduled reads on a disk |

## A deleted directory

| What is left | The hook |
|---|---|
| The file's own directory | Refuses that fetch |
| The file, under a directory that was renamed in place | Closes the connection. Waiting for it failed `TwinsIT`, whose outage outlasts any wait |
| A directory further up, which has changed since the request came | Serves the other fetches, and looks again each second. It refuses after as long as a client's retries would last, by the server's settings |
| Anything else, such as a bare mount point | Closes the connection |

The wait is for a directory that was moved elsewhere, which no path tells from a deleted one. If it stays away for longer, a client with more retries than the server's settings loses them.
A descriptor on each directory would, but there can be thousands, and they would keep `umount` from working.
A watch on each would not, but Java's takes another thread and three descriptors, and the watches count against a limit that the server's user shares. It was not built.
Taking the executor's own directory as proof failed its test, since that can be the mount point.
Closing the connection after the wait would let the client try again, but then a deletion would use up the retries of the connection's other fetches.
`MissingFilesIT.aHeldFetchWhoseDirectoryOutstaysTheServersRetriesIsNotRefused` and `aHeldFetchWhoseLookUpWasLateAndWhoseDiskStaysAwayIsNotRefused` are expected to fail.
