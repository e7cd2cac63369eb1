# Near 100,000 stored runs, the planner waited for each listing of jobs

**Found by** a tester's lead, and then shown by a timing of `Foresight` alone, model-run.

**How it showed.** With 99,000 runs of 5,500 jobs, and a source that listed 10,000, the planner's call for its outlook took up to 193 ms. A planner that is silent for about 100 ms
[ends leases](k14-stuck-plan-is-followed.md). That lapse was not shown on a running cluster.

**Cause.** A listing was compared with the whole log under the lock that the planner needs in each round.

**Fix.** That is done outside the lock. `Listings` guards its own two tables.

**Cost.** None. The longest call is now 99 ms, on the same busy machine of 32 cores. With no listing at all, that many jobs take 33 ms at the median and up to 61 ms, as before.

**Test.** `StoredRunsTest.thePlannerDoesNotWaitWhileASourceIsComparedWithTheLog`, seen failing.
