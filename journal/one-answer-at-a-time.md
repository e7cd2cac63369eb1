# One answer at a time

**Problem.** Spark answers a request at once, and queues the answer at its socket. Released requests therefore made long queues, which passed the server's limit on chunks.

**Decision.** If the server has such a limit, the hook gives Spark a connection's next request when the socket has taken the last answer. The client gets no byte later for it.
That lasts as long as the connection, since what was read ahead outlasts the agent. The limit can still be reached if as many connections have full sockets.

| Tried, and taken out | Why |
|---|---|
| Pacing servers with no limit too, so that a file deleted behind a queue closes no connection | Spark then looked indexes up later. A disk that was away for 2 s failed 27 of 40 blocks for good, which plain Spark retried |
| Making connections wait for each other beyond three quarters of the limit | 100 slow readers stopped another job's fetch, which plain Spark served in 1 s |

| Rejected on paper | Why |
|---|---|
| The agent counts chunks | It does not know the server's limit, and a lapse would still pass it |
| The agent tells the hook of deletions | It learns of them later than the server's next `open`, and not at all once it has died |
| A thread of the hook's looks for the file | A hung disk would take that thread from the other disks, and every answer would change threads twice |
| The hook keeps held files open | It would take a descriptor for each request |
