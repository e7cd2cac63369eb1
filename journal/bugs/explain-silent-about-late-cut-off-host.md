# `explain` did not name a host that was cut off late in a shuffle

This is open.

**Found by** the test of the fixes to `explain`, model-run.

**How it showed.** A host was cut off after a shuffle's last known activity, and then served half of that shuffle. `explain` gave 32 of 64 MB, and named no host.

**Cause.** [An absent host is named](explain-silent-about-cut-off-host.md) only if it has been away since before the shuffle's last activity that the leader knows of.

**Fix.** None was tried, for lack of time.

**Test.** `StoriesTest.namesAHostThatWasCutOffAfterTheLastKnownFetch` is an expected failure.
