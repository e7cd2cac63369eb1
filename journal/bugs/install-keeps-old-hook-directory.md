# A changed `hook` never reached the worker's option

**Found by** a model that tested the fixes of `install` and `estimate`.

**How it showed.** After a second `install` and a restart, the worker still looked in the old directory.

**Cause.** Any line that loaded the hook was left alone.

**Fix.** `install` updates the directory in its own line.

**Cost.** None.

**Test.** `InstallFaultsIT.theWorkersOptionFollowsAChangeOfTheHooksDirectory`.
