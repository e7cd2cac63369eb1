# On ZFS, `night` said that nothing was saved

**Found by** a model that tested the operator's tools, by reading.

**How it showed.** Where no device counts a host's reads, the estimate stayed at zero, and `night` gave as the reason that the disks were not busy with seeks.

**Cause.** `SavedTime` skipped every period with no device.

**Fix.** `night` now says that this is not known of such disks. The estimate is still missing, which is a [known issue](../../docs/known-issues.md).
Letting the agent's own loads stand in for the counters failed, and was undone. A model that tested it got six minutes saved for a stage of 13 s on an overlay over flash, since neither the read-ahead nor the price of a read is known there.

**Test.** `SavedTimeTest.aBusyDiskThatNoDeviceCountsSavesAsMuch`, which is expected to fail.
