# `explain` did not say that an agent had been away for a few seconds

**Found by** a model that tested the answers about nights.

**How it showed.** Spark fetched 102 MB while the agent restarted. `explain` blamed a missing hook, and named no host.

**Cause.** A clean restart within 10 s counted as no gap in the accounts, though the service goes on serving in it.

**Fix.** An agent saves and reports its host's last restarts. A shuffle that could be fetched during one names the host, under any leader. In the same place, a host that had died while it could not read its files was blamed for all later shuffles, and no longer is.

**Cost.** A host is also named if nothing was fetched during its restart, since nobody knows that.

**Test.** `StoriesTest.namesAHostThatRestartedCleanlyWhileTheShuffleCouldBeFetched`, the test after it, and `AccountArchiveTest.everyCleanRestartIsToldSinceTheHostServedMeanwhile`.
