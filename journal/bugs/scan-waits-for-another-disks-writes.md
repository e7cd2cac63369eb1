# A scan waited for another disk's writes

**Found by** a model that read the agent's code for tables.

**Cause.** A long read waited 2 s while the host had too many unwritten pages. Those of one hung disk would have delayed every scan of the idle ones.
A device that Linux had once failed to describe was also left alone for good.

**Fix.** A read waits only if it needs its disk, and only while that disk moves bytes. A device is looked for again after 2 s.

**Tests.** `DataNodeTest.aReadOfAnIdleDiskWaitsForNoOtherDisksWrites` and `aDeviceThatIsLeftAloneIsLookedUpOnlyEveryTwoSeconds`.
