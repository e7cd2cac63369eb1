# A third audit

**Problem.** Since [the second audit](auditing-the-promises.md#a-second-audit) the scheduler and its cache, the connections, the
supervisor, Raft's membership and the topology had been rewritten, and relays, DSCP marks and a replicated log of runs were new.
Both earlier audits had also run only in the lab, which has no TLS, one executor on each host, and supervisors that never die alone.

So the promises were listed again from the manual, a new checker was written without reading `foreflow check`, and a rig was
built that installs the archive from its own example files in front of real Spark. All are in
[experiments/fault-audit](../experiments/fault-audit). In the rig, each map records the length and CRC-32 of what it sends to each
partition, and each reducer of what it gets from each map. SQL answers are worked out again in Python. A client outside Spark
asks every shuffle port a question ten times a second, and a packet socket watches for marks.

## The promises

The last column is for the final pass, 16 runs of commit 5dd93a23, which are [in the manual](../docs/performance/faults.md).

| Promise | How it was checked | Result |
|---|---|---|
| An acknowledged transfer is known to every later leader | Each leader's ledger against agents' acknowledgements | Held: 63,662 acknowledged, 12,615 owed, under 234 leaders |
| A cancellation has a cause | Against agents' starts and silences | Held: 1,490 transfers |
| Epochs only rise, no nonce is taken late, and a deposed leader installs nothing | Every accepted message | Held: 432,074 messages |
| Bytes are exact, once and in order | Reducers' records against maps' | Held: 508,491 blocks and 50 SQL answers |
| Default routing within 200 ms of a fault, a lapsed lease or an unanswered announcement | Agents' records, and marks on the wire | Held: at most 158 ms after a fault, in 137 cases, and 173 ms after a nonce |
| A job is never blocked, and no map is rerun | Every job's and task's end. In one night the controllers go for good | Held: 480 jobs, under 797 faults |
| No hold lasts a minute on a healthy disk | Agents' records | Held, narrowly: 58 s under Hadoop, and 29 s otherwise |
| No fetch waits 5 s at an idle disk | `foreflow check` alone | Held: 2.9 s |
| Placement resumes within 1 s, given a quorum and spare cores | Leases after a lone failure of the leader | Held in 64 of 65. One took 1,037 ms on busy cores |
| An agent is back within 2 s | The outside client | **Broken**, and withdrawn: see below |
| No new client is refused while an agent restarts or changes mode, or its supervisor is paused | The outside client, 67,496 times | Held |
| A relay's failure costs only leases; hosts join and retire with no restart | The checks above, under those events | Held |
| A rolling upgrade fails no fetch for good, and stored state opens whole | See below | Held |
| Jobs' runs survive failovers and restarts, and `--forget` is for good | Leaders' answers against the applications that ran | Held: 76 runs compared in each quiet run |
| What a job waits for is learnt, and the night's end is forecast | The same | **In part**: see below |

## What the first pass found

It ran on builds from bddf14c5 to 70dde54b. No byte was wrong, no acknowledged transfer was lost and no stale epoch was accepted.

### A supervisor's restart failed jobs

Three applications were aborted at default settings, one of them during a rolling upgrade. The supervisor bound its ports only when
its first agent asked for them, which on busy cores was 5 to 8 s after it was killed. An executor's call for its neighbours'
directories was refused meanwhile. Spark does not retry that call, but it does resubmit the stage at once, so all four of the stage's
attempts were gone in 3.8 s. The manual had called this "a second or two", and its cost "some maps again".

| Set-up | Runs | Applications aborted | Runs that reran maps |
|---|---|---|---|
| Spark's defaults, with the ports bound late | 5 | 3 | 4 |
| Spark's defaults, with the ports bound first, on a slower disk | 2 | 0 | 0 |
| `spark.shuffle.readHostLocalDisk=false` | 10 | 0 | 0 |

Commit 7010adc7 put that setting into the one documented set-up, made `doctor` fail without it, and bound the ports first. The port
can still be closed for longer than those 3.8 s, so the two clean runs without the setting do not show that it is needless.

### An agent is not back within 2 s

That figure came from the lab. With TLS, which every real installation has, it was missed even on an idle machine. These are
two kills each on an idle machine, from the agent's death until its successor served:

| Build | Without TLS, s | With TLS, s |
|---|---|---|
| 32c34be | 1.43, 1.42 | 2.53, 2.07 |
| 70dde54b | 1.47, 1.41 | 2.68, 2.47 |

Under load, a new client waited up to 7.3 s. No task failed for it, since Spark's connection only waits in the kernel's queue. This was
not mended. The manual now gives the measured times and promises only to stay within Spark's 15 s of retries. The checker's limit was
raised from 2 s to that for the final pass, which hid a failure without mending it. The 2 s check is back, and **still fails**. Starting the next agent before a drain, and setting up TLS after the shuffle port is served, are the obvious cures.

### Smaller things

| Finding | Outcome |
|---|---|
| A job that its resource manager forgot in a restart stayed "running" for ever. The forecast then always said "now", and the job's rerun counted as a new job | Mended in 90ec6361, and checked again with the same stand-in master |
| Three packets bore a mark 234 to 326 ms after their agent's last nonce. Each came from an agent that had just started, and whose loop stalled for 200 to 400 ms on busy cores | Not mended: only the agent can take a mark off. The guarantee's limits now say so |
| One failover on busy cores took 1,087 ms to reach the last agent. The leader was active after 538 ms | Within the stated limit, which asks for spare cores |
| For up to three nights, in three runs of four, a job was taken to wait only for a bystander that ended 2 to 3 s after its real predecessor | Not mended: a limit of inferring from times alone. Later nights put it right |
| On quiet machines, eight forecasts made in mid-night were all early, by 3 to 12 s with 18 to 36 s to go. Their range held three times | Not mended. These jobs take 10 s with 4 s between them, and my guess is that the gaps are counted short |
| After a change of topology, `foreflow check` took the same leader's fresh start for a second leader. So did my checker | Mended in 5dd93a23, for one process only |
| After a failover, the live page lists finished shuffles oldest first. Its "used" bytes include reads on a task's own host, and can exceed the bytes sent | Cosmetic, and not mended |

A run on 200 machines had shown a disk idle for 13.5 s behind readers in a rack that was cut off. `severed.yaml` was written to repeat that,
and did not, even on that run's build: the longest such wait was 2.4 s. So it does not confirm the fix.

### My own mistakes

The rig first took controller 0 for the leader every time, because it matched a metric's help text. The count of leaders in the
record gave it away: 6 for 11 faults. Five runs therefore struck the leader only by chance. The checker first counted a map
that was running on a killed machine as rerun. One run of the short nights was made on a machine so loaded that a night outlasted its
period, and failed the check for that reason.

## Upgrading from 32c34be

| Check | Result |
|---|---|
| Its controllers were killed with 800,000 live transfers, in a snapshot and a log, and both versions opened a copy | The same 800,000 transfers |
| Its example files, and its manual's rolling upgrade, under Spark | No task failed, given the changelog's `readHostLocalDisk` step. Without it, one run aborted an application and another reran 8 maps |
| Its settings, and its commands' options | None is gone. `scheduler.memory` has a new default |
| The metrics and `/api/status` fields of an agent and a controller | None is gone |
| A scenario that its `import` wrote, and `sim-240-degraded` | Both run. Each policy's makespan on the latter is within 4% of before |

## Tests that were changed since a94c99f

| Change | Verdict |
|---|---|
| The tests of both stronger baselines, `local-adaptive`'s rehashing and `local-readahead`'s reading, were deleted | **Weaker.** Gains are quoted against those baselines. Restored in 763b60d9 |
| Four tests of when reading ahead gives way were deleted | **Weaker.** Successors were added in 763b60d9 |
| `ExplainIT` allowed 1 s of holding in `observe` mode where it had allowed none, and lost its upper bound on the wait | **Weaker.** Strict again in 81eff45f |
| `BundlesTest` gives an abandoned reply's memory 62 s to return, where it gave 11 s | Weaker, and follows the new cache's one rule for unused data |
| `SparkAdapterTest` no longer asserts that a fetch of a FIFO finds nothing | **Weaker.** Restored in 589b6013 |
| `ImportTest` gives a copied log another application's id | Right: two copies now count once, which `SparkFilesTest` checks |
| `ArchiveIT` has a stand-in shuffle service for its health check | Stricter. The unhealthy side is checked only in the long `AlertsIT` |
| `RandomFaultsTest` | Unchanged. The generator was mended to strike relays |
| `RollingRestartIT` accepts status 1 from `drain` | Right: only when the command says that it cut connections |
| `HttpProxyTest` refuses far less, and `SupervisorIT` no longer expects bad settings to end the supervisor | Right: both refusals failed jobs |
| `SharedConnectionTest` lets a deleted shuffle's request close the connection | Right: the agent no longer edits requests. It now demands that another task's fetch succeeds |
| The dispatcher's test of a stalled client was deleted | Covered by `DiskGateTest` and the long `CrowdIT` |
| The drain test, `BoundariesTest`, `UpIT`, `AdaptiveStageTest` | As strict, or stricter |

## Not covered

- Power loss, clock drift, five replicas, a wrong list of peers, and more than nine hosts. The protocol simulation and other runs cover some of these.
- YARN, and Hadoop outside the lab. In the two `demo` runs, the answers were checked by the lab and not by this checker.
- Real switches. Marks were only watched on a bridge, and routed by the lab's Linux routers.
- Holds of a minute and their deadlines, thousands of frozen readers, wrong certificates and bad frames.
- A host short of memory. The rig only drops each map output from the page cache once.
- Whether a given block was spliced or copied. No counter tells, so the rig only sends blocks that are large enough.
- An agent's reasons for ending a transfer, and the forecast's accuracy on nights of real length.
