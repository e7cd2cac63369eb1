# A cached table's read waited for the disk

**Found by** a model that tested [the DataNode's new hook](../hook-touches-no-block.md). A wholly cached read was held for 2.7 s behind a burst of cold ones, and for 3.9 s if the disk hung.

**Cause.** The agent now hears of cached reads too. They queued for eight threads, which cold reads held while the device's queue was full.

**Fix.** Each run that takes no turn has a thread. Beyond 256 for a disk, the read is left to the DataNode, and counts as a failed load.

**Test.** `BlockPagesTest.aCachedLoadWaitsForNoThreadThatTheDiskHolds`.
