# One empty partition left a Tez output unmanaged

**Found by** a model that tested Hadoop and Tez.

**How it showed.** None of a Hive join's 41 MB was managed.

**Cause.** Each partition had to start where the last ended. Tez's unsorted writer leaves an empty partition's record as zeros.

**Fix.** An empty partition's start is ignored.

**Cost.** None.

**Test.** `SpillIndexTest.takesTheZerosThatTezLeavesForAnEmptyPartition`.
