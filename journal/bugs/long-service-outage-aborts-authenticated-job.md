# A long outage of the shuffle service aborted a job with authentication

It is what the fix for [a short outage](service-restart-aborts-authenticated-job.md) left.

**Found by** a test of that fix on real Spark, model-run.

**How it showed.** A job has `spark.authenticate`, two executors on one host and two reducers, and the service dies as the reducers begin. With TLS and an outage of 47 s, the job
was aborted after 41 s, twice in two runs. Without TLS and with 90 s, it was aborted after 81 s, in one run. An equal job on the service's own port ended right each time.
With four reducers on two slots the failures were spread over the tasks, and the job outlived 48 s.

**Cause.** Spark's call for a neighbour's directories survives only a failure of `connect()` itself, and the supervisor's port always accepts. The wait then ends inside the login,
after the agent's 20 s or Netty's 10 s for a handshake. That counts against the task, and the fourth time aborts the job. So a longer wait in the agent would not help with TLS.

**What was tried first.** Two ways to make `connect()` fail. Neither was built into the agent: a script applied each to a real supervisor's listening socket, from 3 s into the outage
until the service was back. Each figure is of one run, with TLS and 47 s.

| | A filter that drops packets from the same address | `shutdown()`, and later `listen()` |
|---|---|---|
| The job | Right, in 81 s, with 2 failed attempts | Right, in 55 s, with 2 failed attempts and 4 failed fetches |
| The equal job on the service's own port | 67 s | 56 s |
| Left on the socket of 9b87c53a, with the service up | A client on that host times out | A client is refused |
| Then after a kill of that agent, and after a drain | The same | The same |
| What 9b87c53a says meanwhile | `/health` answers 200, and `drain` succeeds | The same |

**Why neither is in the product.** Both mend the case, but their state is in a socket that outlives every agent, and under systemd the supervisor too. 9b87c53a never takes a filter off
or listens again. If the process that should undo it is killed and that release follows, the port stays deaf for every job while the host looks healthy. That is worse than the bug.
A new supervisor could undo it whenever an agent ends, which leaves the case in which both are killed. A classic filter cannot expire by itself, since it has no clock, and eBPF needs privileges.

**Fix.** When a login from the agent's own host finds the service down, the agent opens a second socket at the same address, with `SO_REUSEPORT`. A classic BPF program gives it the clients
from that login's address, and it drops their packets, since it asks for a time to live of 255 and [has a filter](ttl-255-enters-deaf-socket.md). Their `connect()` waits until the service is back, or times out, which Spark takes for a failed fetch.
Other hosts are refused as before, and a call without authentication raises no barrier. None of this needs a privilege.

The socket has no descriptor. One thread calls `poll` on it, and its number is then given to another socket, so only that call keeps it open. The kernel ends the call when the agent is killed or paused,
and after three minutes. What stays on the supervisor's socket does nothing by itself, so no release has anything to undo. An ordinary descriptor would have stayed open in a paused
agent, which a supervisor of 9b87c53a does not kill, and in a killed one with a thread stuck on a disk. `doctor` no longer blames the agent's port while its server is down.

Each of these is one run of the case:

| Outage | The job | Failed attempts of each task, apart from failed fetches | The equal job on the service's own port |
|---|---|---|---|
| 47 s with TLS | Right, in 80 s | 1 | Right |
| 143 s with TLS | Right, in 185 s | 1 | 162 s |
| 47 s with TLS, and a kill and a drain of the agent | Right, in 48 s | 3 | 68 s |
| 91 to 96 s without TLS, in four runs | Right, in 178 s | 1 | 112 to 113 s |

In a fifth run without TLS, beside other tests, the job had neither ended nor been aborted when the script gave up, 100 s after the service's return. Its logs had not been kept.
Two more runs on three cores were right in 178 and 179 s. In 159 outages on two overloaded cores, the barrier was always up within 0.6 s, and down within 0.3 s of the service's return.

With the barrier up, a real agent was killed, paused and drained, and its supervisor was paused or killed. In three runs a supervisor of 9b87c53a followed, with the agent running, paused or killed.
In all ten runs a client on that host was served once the service was back. A thread stuck on a disk was not tried.

**Cost.** TCP waits ever longer between its tries to connect, so an executor can take about 33 s more to notice that the service is back, and 120 s to learn that it is not. After about 67 s [it makes no further try](barrier-outlasts-outage-aborts-job.md). That holds for all clients
from that address, with or without authentication, once one login has waited.

**Restarts.** At first the next agent knew nothing of the barrier, so each restart cost a waiting task one more attempt, and three aborted its job. Now each barred address is in the vault too,
as a socket that is only bound to it. The next agent asks the service once, and raises the barrier if it is still down, or drops the addresses if not. An agent that runs again after a pause does the same.
Such a socket does nothing by itself, and a release that does not know it closes it.

A job with `spark.authenticate` and a `repartition` met an outage of 106 s, in which its agent was killed three times, 27 s apart. The outage was of a relay in front of Spark's service. Each row is of one run:

| | The job | Failed attempts of its first task | The barrier's socket was back after |
|---|---|---|---|
| d2dc1875 | Aborted after 101 s | 4 | The next login |
| With the addresses kept | Right | 2 | 0.37 to 0.42 s |

**What is left.** The barrier is down between two agents. TCP tries to connect about 11 times in Spark's 120 s, and a try that falls in that gap still costs an attempt, as the first kill's did above.
So a job is aborted only if three restarts each meet a try of the same task. A barrier that outlived its agent is what the first two designs failed by. With its socket in the vault it would
stay in systemd's store, where 9b87c53a would not close it. `ServiceOutageTest.theTasksNextAttemptCannotConnectBetweenTwoAgents` is expected to fail.

It replaces `theTasksNextAttemptCannotConnectThoughTheAgentHasRestarted`, which emptied the vault to be rid of the first login, as no supervisor does between two agents.
`theBarrierOutlastsTheLoginThatRaisedItAndComesBackWithEachAgent` waits for that login to fail instead, and was seen to fail without the fix.
A second, model-run reading saw that too, and since that test gives the barrier 15 s to return, put the old test's demand that it be up at once into the expected failure.

**Pushes.** Spark stops pushing to a service only after a `ConnectException`, which another host never gets from a held port. It repeats each push instead. By Spark's source a failed push fails no task, so that costs only time. It was not run.

**Tests.** `ServiceOutageTest`, `DeafSocketTest` and `DoctorTest.blamesOnlyTheServerWhileItsAgentKeepsClientsFromConnecting`.
