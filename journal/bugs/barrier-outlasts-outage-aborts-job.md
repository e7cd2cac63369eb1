# A client that had waited 67 s at the barrier missed the service's return

It is a limit of [the barrier for logins](long-service-outage-aborts-authenticated-job.md), from b72b441b.

**Found by** a test of that commit on real Spark, model-run.

**How it showed.** Two jobs with `spark.authenticate` shared a host whose service was down for 75 s. The first job's login raised the barrier. The second had a `repartition`, and began its last stage 1.5 s later.
It was aborted 47 s after the service's return.

**Cause.** TCP's last try within Spark's 120 s goes at about 67 s, or 63 s without `tcp_syn_linear_timeouts`. If the service returns after that, `connect()` still times out. That is a failed fetch, and Spark cannot roll back
such a job's last stage. The manual was wrong to say that a client notices the return within a minute. The same explains why a job took 178 s after an outage of 90 s: 20 s of login, 120 s of `connect()`, and its maps again.

**Spark alone aborts too.** Each row is of two runs:

| The jobs' port | The job with a `repartition` |
|---|---|
| The service's own, with no agent | Aborted within a second. So was the first job, after 19 s |
| The agent's, before the barrier (9860eb11) | Right |
| The agent's, with the barrier | Aborted, 122 s into the outage |

So the agent loses no job here that Spark would have kept. But the barrier does take away some help that the agent gave before.

**What was done.** The manual now states the limit, and the barrier is unchanged. Without it, a task's fourth failed login aborts jobs that Spark alone finishes, which is worse.
Letting one try through before 67 s was considered, and not built. That login would fail if the service stayed down, and count against its task, so a long outage would abort those jobs again.

**It breaks no promise.** [The guarantees](../../docs/guarantees.md#4-no-job-waits-for-the-controller) let a job fail after an outage of 15 s, as it does without Foreflow. So it is no known issue, and the manual says what such an outage does.

**Test.** None, since the code did not change. The tester's case still reports the abort.
