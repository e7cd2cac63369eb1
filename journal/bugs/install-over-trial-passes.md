# `install` of three controllers over a trial left no leader, in silence

**Found by** a model that tested the operator's tools.

**How it showed.** The trial's controller refused its new `peers`, the other two waited for it, and every `install` exited with 0.

**Cause.** `controller --check` did not look at the directory, and the manual had no step from one controller to three.

**Fix.** `--check` reads the last ballot, even beside a running replica, and refuses what a start would. So the trial's key and settings are not overwritten either. The message names the manual's new section.

**Cost.** None.

**Test.** `DiskStorageTest.settingsCanBeCheckedAgainstADirectoryThatIsInUse`.
