# On ZFS, `night` said that nothing was saved

**Found by** a model that tested the operator's tools, by reading.

**How it showed.** Where no device counts a host's reads, the estimate stayed at zero, and `night` gave as the reason that the disks were not busy with seeks.

**Cause.** `SavedTime` skipped every period with no device.

**Fix.** The agent's own loads and their waits stand in for the counters. A host with both kinds of disk is still judged by those that have counters.

**Test.** `SavedTimeTest.whereNoDeviceCountsTheLoadsOwnWaitsDo`. No real ZFS was tried.
