# The ports outlive the supervisor too

## The problem

[The third audit](a-third-audit.md) killed supervisors under real Spark, and three applications were aborted. The port was closed for
up to 8.7 s. Spark never retries the call that finds same-host files, but resubmits the stage at once, so four attempts were gone in
3.8 s. [The answer then](holding-the-ports.md#the-setting-is-needed-after-all) was to require `spark.shuffle.readHostLocalDisk=false`.
That is a warning and no fix: users of 32c34be do not have the setting, and Foreflow claims to need none.

## Who holds the sockets while there is no supervisor

| Option | Verdict |
|---|---|
| A systemd socket unit | Repeats every port outside the agent's settings, and traffic would start a service that had been stopped. Not built |
| systemd's descriptor store | Kept. It needs one line in the unit and one call into `libsystemd`, and covers the death of every process at once |
| `KillMode=process`, so that the agent survives under systemd too | Cuts no connection, but `systemctl stop` would return with the agent still running. Used once, for the upgrade from 32c34be, whose supervisor stores nothing |
| The agent serves on, and hands its sockets to the next supervisor | Kept, since many sites do not start it with systemd |
| A third, tiny process that only holds sockets | Then that one must never die. Not built |

The new supervisor cannot be the orphan's parent, but it can open `/proc/PID/fd/0` and `1`, which are the same pipes. So it watches an
adopted agent with the code that watches its own, and there is no second protocol. It then replaces the agent by a drain, because an
operator who restarts a service expects new settings and a new version to apply.

**A stop looks like the first half of a restart.** After SIGTERM the agent therefore serves for 15 s more. After a crash it serves for
good, since nobody asked for it to end. The cost is a surprise for scripts that signal only the supervisor and expect a free port.

## What the first build still missed

With the `restarts` story, one of 56 faults refused clients for a second. The supervisor was killed just after its agent had
committed to leaving, and before the next one had asked for the sockets. I had thought of that window, and had taken it for a double
fault. It is not one: the supervisor's own restart starts a drain, so two restarts in a row aim at it. A standby now takes copies of the
sockets as it loads, and offers them for 15 s if its supervisor goes.

Reading the drain found another window. A connection that had been accepted and had not yet spoken counted as quiet, and that is
exactly how the unrepeatable call arrives. It now counts as busy, and a drain that must cut stops accepting half a second before.

## What remains

- A call that is open in an agent that is killed or hangs. Same-host connections carry nothing else at Spark's defaults, and a new
  one waits safely in the kernel's queue, so this is a few milliseconds for each executor. It costs one of a stage's four attempts.
- The first drain of an upgrade from 32c34be, whose agent owns its sockets. They were refused for about 0.8 s on each host. The new agent binds them
  before it loads anything else. No task failed in those runs, but one could.

Passing live connections to the next agent would close the first window for drains that reach their limit. It needs the parser's state to
move too, and was not built.

## Results

Each run is four minutes of `experiments/fault-audit/rig.py OUT restarts SEED`, with Spark at its defaults on eight cores.

| Build | Seed | Restarts | Clients refused | Failed tasks | Maps rerun | Longest wait, s |
|---|---|---|---|---|---|---|
| b54f342a | 1, with small blocks only | 55 | 407 | 24 | 63 | 7.4 |
| b54f342a | 2 | 56 | 365 | 5 | 6 | 6.3 |
| The first build | 1, with small blocks only | 55 | 0 | 0 | 0 | 1.4 |
| The first build | 2 | 56 | 11 | 0 | 0 | 3.3 |
| 18fd18f4 | 2 | 54 | 0 | 0 | 0 | 1.4 |
| 18fd18f4 | 3 | 50 | 0 | 0 | 0 | 1.5 |
| 1cbf79cf | 4 | 53 | 0 | 0 | 0 | 1.1 |

No application was aborted in any of them, even before, so they show the cause of the audit's aborts and not the aborts themselves.

Under [a real systemd](../experiments/systemd-units/README.md), a client connected every 20 ms through kills, restarts and an upgrade. In one run of two a
single connection failed, and the script had not kept the reason. Ten more runs, with a pause of 2 ms, had no failure. That test has no server behind the agent, which
therefore resets each client, and my guess is that one reset arrived before `connect` had returned. The script now keeps the reason.

## Hadoop had a safety option of the same kind

The set-up also required `mapreduce.reduce.shuffle.fetch.retry.enabled`, without which a reply that an agent's death cuts counts against its
map. The proxy now asks again, checks the CRC-32 of the part that the reducer already has, and passes on the rest. Most replies have no
length, and the kernel closes a dead process's sockets as if all were well, so accepted sockets now have a linger of zero until their reply has ended.

These are single runs of [six kills in 42 s](../experiments/agent-restarts/hadoop.yaml), on a shared machine:

| Hadoop's settings | Proxy | Failed fetches | Maps rerun | Job, s |
|---|---|---|---|---|
| Defaults | b54f342a | 19 | 4 | 135 |
| Defaults | Resumes replies | 3 | 0 | 133 |
| The three that the manual advises | b54f342a | 0 | 0 | 113 |
| The same | Resumes replies | 0 | 0 | 133 |

The last row is the price. A request's signature covers its list of maps, so the proxy must ask for all of them again, where Hadoop's own retry
asks only for those that it lacks. The proxy cannot see a job's settings, so it cannot leave the retry to those that have it. The three
fetches that still failed were cut three times without getting further, which is also what a bad sector looks like.
