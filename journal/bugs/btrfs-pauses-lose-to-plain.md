# On Btrfs, pauses for nobody made a shuffle slower than plain Spark

**Found by** a model that tested [the fix for uncounted disks](uncounted-disks-starve-other-readers.md), which caused it.

**How it showed.** 960 MB in blocks of 4 MB took 8.5 s, against 7.0 before that fix and 7.8 with no agent.

**Cause.** The agent could not see whether anybody else read the disk, and so left it idle for a fifth of the time.

**Fix.** Its pauses go by the counters of the pool's devices, which Linux lists under `/sys/fs/btrfs`. The case takes 7.0 s again.

ZFS and overlays do not say which devices they lie on, and in a container an overlay's layers cannot be reached. So there the agent watches all of the host's devices, and ends its pause once none is being read.
We had no ZFS to try.

**Open.** Those two still lose the fifth while another of the host's disks is being read. Starving other readers would be worse.

**Test.** `DeviceTest`, `PausesTest.aDiskThatLinuxDoesNotCountKeepsItsRateIfNobodyElseReadsIt`. `aDiskThatLinuxDoesNotCountKeepsItsRateWhileAnotherDiskIsRead` is an expected failure.
