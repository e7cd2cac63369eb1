# `estimate` denied the seeks of jobs with many short-lived executors

**Found by** a model that tested the fixes to the commands.

**How it showed.** In written logs of jobs with 200 executors, a third of the time went on small blocks at 6.5 ms each. The answer was that these waits are not for seeks. [The allowance for new JVMs](estimate-takes-cold-jvms-for-seeks.md) brought this.

**Cause.** Each executor was allowed 1 s, five times what had been measured, and what was excused counted as certainly no seek.

**Fix.** The allowance is 250 ms. What it excuses is listed apart, and if that would decide, the command says that it cannot tell.

**Cost.** None.

**Test.** `EstimateTest.aNewExecutorsFirstWaitsAreNoSignOfSeeks`.
