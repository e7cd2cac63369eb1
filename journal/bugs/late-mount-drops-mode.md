# A late mount over a trial's files ended the present cluster's mode

**Found by** a model that tested the fixes to joining.

**How it showed.** A host in `pass-through` turned active after a boot at which its `state` was mounted late.

**Cause.** [The agent compared clusters](trial-mode-outlives-its-cluster.md) by the roster beneath the mount point, and deleted the mode on the disk.

**Fix.** The roster that lies beside the mode must be another cluster's too. No cost.

**Test.** `EarlierKeysTest.aTrialsFilesBeneathALateMountEndNothingOnTheDisk`.
