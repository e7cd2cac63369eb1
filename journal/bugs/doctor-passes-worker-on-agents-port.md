# `doctor` passed a worker whose service would take the agent's port

**Found by** a model-run test of `doctor`, as a lead. The test below confirmed it.

**How it showed.** `SPARK_WORKER_OPTS` set `spark.shuffle.service.port` to the agent's own port, and `doctor` found nothing.

**Cause.** It asked only whether the option was there.

**Fix.** It reads the value, and fails for the port of a service's `listen`.

**Cost.** None.

**Test.** `DoctorTest.failsForAWorkerThatWouldGiveItsServiceTheAgentsPort`, seen failing.
