# After a refused chunk, a stream's later chunks brought the wrong blocks

**Found by** a model that tested the late fixes.

**How it showed.** With `spark.shuffle.io.lazyFD=false`, one data file was away as its request came. Its chunk was refused, and each later one brought the block before it. Spark's client drops such answers unless its retries are off. [A fix after 0.3.0](failed-disk-fails-healthy-fetches.md) brought this.

**Cause.** `EarlyBlocks` kept the unreadable block for another try, and gave it to whichever chunk came next.

**Fix.** Each look-up names its chunk. It gets only that chunk's block, and fails if Spark's iterator has stayed at an earlier one.

**Cost.** None.

**Test.** `EarlyBlocksTest`.
