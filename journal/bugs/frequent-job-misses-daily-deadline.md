# A job that ran every five minutes was at risk 38 times

**Found by** a model that tested the fixes to the reports.

**How it showed.** Its deadline was a time of day at which no run was under way.

**Cause.** The fix for [hourly batches](hourly-batch-is-no-batch.md) made its runs one chain, whose later runs seemed to have waited past that time.

**Fix.** That fix is undone.

**Test.** `LongLivedTest.aFrequentJobMissesNoTimeOfDayAtWhichItIsNotRunning`.
