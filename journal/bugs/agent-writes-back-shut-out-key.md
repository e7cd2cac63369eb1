# An agent wrote back a key that the operator had deleted

**Found by** a model that tested the fixes to the operator's tools.

**How it showed.** A host was shut out and let in, and its key and certificate were deleted. The running agent wrote them back, so it restarted with the refused key and got no lease. An emptied `state` got the key back too, and so would an image of the machine.

**Cause.** The [fix for a late mount](late-state-disk-locks-host-out.md) took any directory with neither file for a newly mounted disk. A shut-out host never hears that its key is refused.

**Fix.** The agent remembers the device and real path at which its key lay, and writes a missing key back only if these have changed. The inode would not do, since deleting the directory and making it again changes that.

**Cost.** A few `stat` calls for each question. An empty directory of the same device that is bind-mounted over `state` counts as a deletion.

**Test.** `FaultyHostTest.aKeyThatTheOperatorRemovesStaysAway`.
