# Jobs were stored as failed after YARN's clock went back

**Found by** a test of the fix for [a leader's fast clock](fast-clock-fails-every-job.md), model-run.

**How it showed.** After a step back of an hour, a job that succeeded was stored as failed, and a short one was never stored.

**Cause.** YARN was asked only for ends from ten minutes before the latest that it had listed, and the new ones were dated earlier.

**Fix.** It is asked for every end when a job that was running is in neither list. It is also asked so every five minutes, for jobs that were never seen running.

**Cost.** One full listing every five minutes, which was not timed. Until the clock has caught up, there is another for each reading that finds a job gone,
and a job that ran between two readings can be stored five minutes late.

**Test.** `FollowingSourcesTest.aRunningJobsEndIsFoundAtOnceThoughYarnsClockHasGoneBack` and `aJobThatWasNeverSeenRunningIsFoundWithinFiveMinutes`.
