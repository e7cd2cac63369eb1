# A push-based shuffle was read twice

**Found by** a model that tested Spark.

**How it showed.** The disks read 805 MB for a shuffle of 403, the stage took twice as long as with plain Spark, and `night` claimed a saving.

**Cause.** Reducers read merged files, but each was taken for a reader of the maps' own outputs.

**Fix.** The call that ends a merge, or a task's `map/merge outputs` line, marks the shuffle as read from copies, and such a shuffle is not read ahead. Fetches of blocks that were not merged are still scheduled. The disks then read 407 MB.

**Cost.** Small blocks of a pushed shuffle that were not merged are not read ahead either.

**Test.** `MergedShuffleTest`, and `SparkCallsTest.aShuffleThatHasBeenMergedIsReadFromCopies`.
