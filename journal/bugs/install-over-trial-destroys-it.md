# `install` over a trial overwrote its key before it failed

**Found by** a model that tested the fixes to `install`.

**How it showed.** It replaced the trial's `authority.key` and settings, left its controller dead, and then exited with 2.

**Cause.** [The check of the controller's directory](install-over-trial-passes.md) had been written, but `--check` did not call it yet.

**Fix.** It does now.

**Test.** `DiskStorageTest.settingsCanBeCheckedAgainstADirectoryThatIsInUse` covers the check.
