# `doctor` passed a host whose agent was dead

**Found by** a model that tested the operator's tools.

**How it showed.** With the agent dead it exited 0. For a hung one it advised another port. Where only `SPARK_WORKER_OPTS` enabled the shuffle service, it had the executors hooked, and then passed.

**Cause.** It took any silent agent for one that had yet to start, and looked for the service in `spark-defaults.conf` alone.

**Fix.** Once a host has joined, or an agent has left its state there, a refused connection means a dead agent and a timeout a hung one. The worker's options count too.

**Cost.** `doctor` exits 1 for an agent that was stopped on purpose.

**Tests.** `DoctorTest.failsForAnAgentThatHasRunAndIsDeadOrHung` and `HookChecksTest.knowsOfAServiceThatOnlyTheWorkersOptionsEnable`.
