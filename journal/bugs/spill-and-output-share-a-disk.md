# A map's spill and its output shared a disk that could not hold both

**Found by** a model that tested the steering of tasks.

**How it showed.** With no fault, a map that wrote 260 MB to twelve empty disks of 200 MB failed every attempt for lack of space.

**Cause.** The hook put a map's first spill on its output's disk, so that a lone spill could be renamed into place. With a second spill, that disk held the first and the merged output at once.

**Fix.** A spill follows its output only if Spark's sorter says that it is the last, and has made no other. It is then renamed, so that disk holds no more than it would anyway. A task's later attempts are not steered at all.

**Cost.** That needs live advice, so among equal disks a lone spill is copied, as in stock Spark. At first the rule was simply deleted, which [cost a night far more than expected](../bad-nights.md#lone-spills).

**Test.** `SparkTwinsIT.onlyALoneSpillFollowsItsOutputAndOnlyUnderLiveAdvice` and `SparkTwinsIT.laterAttemptsAreNotSteered`.
