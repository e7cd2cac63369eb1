# A shuffle service that ran apart lost its hook at its next start

**Found by** a model that tested the operator's tools.

**How it showed.** `install` attached to the service and said that it had added the hook for its next start. After that start `HOOKS` was 0.

**Cause.** It wrote only `SPARK_WORKER_OPTS`, which Spark's launcher gives only to a worker.

**Fix.** It writes `SPARK_SHUFFLE_OPTS` too, and looks for each variable by itself.

**Cost.** None.

**Test.** `InstallFaultsIT.aSecondRunMendsADamagedInstallationAndHooksAServiceThatRunsApart`.
