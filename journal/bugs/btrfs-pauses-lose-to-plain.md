# On Btrfs, pauses for nobody made a shuffle slower than plain Spark

**Found by** a model that tested [the fix for uncounted disks](uncounted-disks-starve-other-readers.md), which caused it.

**How it showed.** 960 MB in blocks of 4 MB took 8.5 s, against 7.0 before that fix and 7.8 with no agent.

**Cause.** The agent could not see whether anybody else read the disk, and so left it idle for a fifth of the time.

**Fix.** Its pauses go by the counters of the pool's devices, which Linux lists under `/sys/fs/btrfs`. The case takes 7.0 s again.

**Open.** ZFS and overlays still lose that fifth. We had no ZFS to try, and starving other readers is worse.

**Test.** `DeviceTest`. `PausesTest.suchADiskKeepsItsRateIfNobodyElseReadsIt` is an expected failure.
