# `install` made the cluster's keys readable by all

**Found by** a model that tested the fixes of `install` and `estimate`.

**How it showed.** With `site` inside the unpacked release, the authority's key, the operator's key and the token appeared under `/opt`, for every user.

**Cause.** It copied the whole folder, and opened it to all.

**Fix.** It copies only the files that the release's sums list. Copies that an earlier `install` made stay until they are deleted.

**Cost.** None.

**Test.** `InstallFaultsIT.installCopiesNoFileThatIsNotTheReleases`.
