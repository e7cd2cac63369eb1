# A new job was never at risk, even after its deadline

**Found by** a model that tested the answers about nights.

**How it showed.** A monthly job still ran ten minutes after its deadline, and `foreflow_forecast_jobs_at_risk` was 0.

**Cause.** Only the deadlines of tonight's usual jobs were looked at.

**Fix.** Running jobs that are not learnt count too, on a first night as well, and so do expected jobs that have been left out. Their end is said to be unknown.

**Cost.** A job that is skipped on purpose, and has a deadline, is at risk for the rest of that night.

**Test.** `TimesOfNightTest.aNewJobThatRunsPastItsDeadlineIsAtRisk` and `soIsOneThatTheNextJobHasStartedWithout`.
