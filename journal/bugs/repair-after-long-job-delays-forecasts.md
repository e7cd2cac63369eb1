# A repair that followed a long job still put the forecast four hours off

**Found by** a test of [the two](one-rerun-delays-five-forecasts.md) [earlier fixes](repair-under-a-rule-delays-forecasts.md), model-run.

**How it showed.** One night `report` failed, and was run again after a `repair` that began when a seven-hour job had ended. For five nights `report` was taken to wait for that job.

**Cause.** Both earlier fixes asked when a rare job's chain begins. What it passes on to the next job, when it does not run, is the time at which it would have been ready.

**Fix.** That time is what is compared with the waiting job's usual start.

`Routine.isOtherRun` and the filter in `Tonight.predecessors` look like one rule, but must stay two. The first drops the edge from a further run of a job for good, even if that run comes every night or is running.
The second keeps the edge from a rare job, and leaves it out only until that job runs. `aRuleDoesNotHoldAJobForARunThatComesHoursAfterIt` needs the first, and `butItDoesForARareJobThatIsRunning` the second.

**Cost.** None.

**Test.** `TimesOfNightTest.norOneThatWaitedForALongJob`, seen failing.
