# One answer at a time

**Problem.** Spark answers a request at once, and queues the answer at its socket. Released requests therefore made long queues. Those passed the server's limit on chunks, and a file that was deleted
while its answer was queued closed the connection.

**Decision.** While an agent asks for holds, the hook gives Spark a connection's next request when the socket has taken the last answer. The client gets no byte later for it.
Without a limit on chunks, a lapse sends them all on. With one, the pacing lasts as long as the connection, since what was read ahead outlasts the agent.

The hook's look for a deleted file is now the step before Spark opens the same path on the same thread, so it waits for no disk that the thread would not have waited for.

| Rejected on paper | Why |
|---|---|
| The agent counts chunks | It does not know the server's limit, and a lapse would still pass it |
| The agent tells the hook of deletions | It learns of them later than the server's next `open`, and not at all once it has died |
| A thread of the hook's looks for the file | A hung disk would take that thread from the other disks, and every answer would change threads twice |
| The hook keeps held files open | It would take a descriptor for each request |
