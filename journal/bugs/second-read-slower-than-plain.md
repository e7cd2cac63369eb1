# A shuffle's second read was slower than with Foreflow off

**Found by** a model that tested the operator's tools.

**How it showed.** Two Spark jobs on a spindle read their shuffles twice, and the pages were evicted between. The first read took 5.6 s and the second 24.9 s, against 20.6 s in `observe`.

**Cause.** Blocks that the host's own tasks read stay in the agent's book for some seconds, since no fetch shows that they were read. When the shuffle started over, those were taken to be loaded still.
So tasks sought for each, and the gaps between them were loaded one block at a time.

The same blocks also counted as unread. A shuffle that local tasks had mostly read was therefore not started over at all. Mending only that left the second read at 26 s.

**Fix.** When a shuffle starts over, the blocks of every reducer that had started leave the book. Doing so only for tasks that a log had placed here did not mend the case. The partitions of those count as read.

**Test.** `ReadAheadTest.aShuffleThatLocalTasksHaveReadInPartIsReadAheadAgain`.
