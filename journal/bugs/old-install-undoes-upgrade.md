# `install` from an old folder undid an upgrade

**Found by** a model that read the code.

**How it showed.** To change a setting, the manual said to run `install` again. That moved the link back to the folder's release.

**Cause.** It never looked at what was installed.

**Fix.** It refuses if the installed release is newer, and the manual names `/opt/foreflow/install`.

**Cost.** The script of 0.3.0 still does it.

**Test.** `InstallFaultsIT.anOlderReleasesFolderDoesNotUndoAnUpgrade`.
