# One answer at a time

**Problem.** Spark answers a request at once, and queues the answer at its socket. Released requests therefore made long queues, which passed the server's limit on chunks.
A file that was deleted while its answer was queued closed the connection.

**Decision.** A scheduled connection's answers wait in the hook. Each is written when the socket has taken the last, so the client gets no byte later, and its file is opened before its header is sent.
If the server has a limit on chunks, Spark is told at once that such an answer has gone. The limit is there to bound memory, which the hook's budget then does. Beyond the budget, answers count as ever.
That lasts as long as the connection, since what was read ahead outlasts the agent.

| Tried, and taken out | Why |
|---|---|
| Pacing requests, and not answers | The limit was still reached when as many connections had full sockets. Spark also looked indexes up later. A disk that was away for 2 s failed 27 of 40 blocks for good, which plain Spark retried |
| Making connections wait for each other beyond three quarters of the limit | 100 slow readers stopped another job's fetch, which plain Spark served in 1 s |

| Rejected on paper | Why |
|---|---|
| The agent counts chunks | It does not know the server's limit, and a lapse would still pass it |
| The agent tells the hook of deletions | It learns of them later than the server's next `open`, and not at all once it has died |
| A thread of the hook's looks for the file | A hung disk would take that thread from the other disks, and every answer would change threads twice |
| The hook keeps held files open | It would take a descriptor for each request |
