# Reads that the agent does not schedule starved behind its runs

**Found by** a model that tested Spark.

**How it showed.** Beside a shuffle, a job needed 20 s for 32 MB of partitions that it had cached on disk. Plain Spark needed 0.9 s.

**Cause.** The agent kept a second of runs with the kernel at all times, and each short read of another's waited behind them.

**Fix.** It [pauses after each second of runs](../room-for-other-reads.md), for as long as others use the disk well. It also stops guessing for a shuffle whose reducers have not come for 10 s.

**Cost.** Half of the disk while another program reads it in long runs, a tenth while one seeks, and 0.5% otherwise.

**Test.** `PausesTest`, and `PageCachePathTest.readingAheadStopsWhileNoReducerComesForItAndGoesOnWhenOneDoes`.
