# `explain` missed the wait of a task whose stream was being opened

**Found by** a run of `ExplainIT`, as a lead: agents counted 11.9 s of waits, and Spark 17.0.

**How it showed.** Two tasks of one executor each fetched 11.6 MB from a disk of 2 MB/s. The first waits 5.8 s and the second 11.6. That is Spark's figure, and the agents' is short by the second task's first half.

**Cause.** Agents timed a task from its first request for a block. If its call came just after the other task's requests, the reply that it needs for that was queued behind their blocks, which the server gets at once while they are cached or only observed.

**Fix.** A task also counts as waiting from its call, for as long as the server has other blocks to send on that connection. A call that the server's thread has not read, since it waits for a disk, is still unseen.

**Test.** `WaitsToOpenTest`.
