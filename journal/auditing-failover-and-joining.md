# Auditing warm failover and joining

The ledger had come to hold map outputs and reducers, a failover had been cut to a few hundred milliseconds, hosts had begun to join by token, and the agent's fetches and disk order had been rewritten.
A model that wrote none of that listed the promises, struck real processes under load, and judged the record.

No acknowledged transfer was lost, no fetch failed, and every answer was right. **The roster broke three promises, and one promise about holds had been given up.** All four are mended. A fifth finding, at overloaded disks, is open.

[A new rig](../experiments/failover-audit) strikes controllers, relays and joining. Real jobs announce only a few hundred transfers in a run, so it plays map outputs and task logs to real agents, which
keeps some thousands live. [The last audit's rig](../experiments/three-hooks-audit) strikes agents under real Spark, MapReduce and HDFS, and [the rig for Tez](../experiments/tez) does so under Hive.

## The promises

They come from the brief and from the pages on [guarantees](../docs/guarantees.md), [replication](../docs/internals/replication.md), [certificates](../docs/certificates.md), [the hook](../docs/hook.md) and [tables](../docs/tables.md).

| Promise | Evidence | Result |
|---|---|---|
| An acknowledged transfer, with its destination, is in every later leader's ledger | Each new leader's ledger against the agents' acknowledgements. Only an agent's own ending or restart excuses one, and no cancellation does | Kept |
| The ledger holds nothing else | Its size, against the files that the rig wrote | Kept |
| Epochs only rise, and no term has two leaders | Every frame that an agent accepted | Finding 3 |
| No node follows a deposed leader | The end of each lease, against the successor's taking office. Agents' exits | Kept for guidance. Finding 1 |
| Default routing comes within 200 ms | The last lease after each fault. With raw clients, the agents' steering and the wire | Leases 155 ms, steering 196 ms |
| Placement resumes within 1 s | From a leader's fault to the last of six agents' new leases | [Kept](#how-long-a-failover-takes) |
| A replica with an old or empty disk catches up before it votes or answers | Its first `ready`. The next ledger, after a leader's only witnesses had lost their disks and it fell silent | Kept, from a snapshot too |
| A loss of all disks is reported, and hosts come back with no token | The controllers' status, and the roster | They came back. Finding 3 |
| The state of release 0.2.0 opens whole, and survives a move to joining | Its 2,040 live transfers in each later ledger, and its list of runs | Kept |
| A join survives the death of the leader or the newcomer, with one number for each name | The roster after each. Two agents were killed with a key and no certificate | Kept |
| An expired token and a taken name are refused | Those agents' histories and logs | Kept, and each log names the cause |
| A host that is shut out stays out, whatever disks go back | Its history, and its key tried at five status ports | Finding 2 |
| No fault of an agent fails a fetch, reruns a map or changes an answer | Jobs' logs, counters and sums | Kept |
| Held requests go within 200 ms, unless their thread waits for a disk | A witness on each side of the hook | Spark 136 ms, Hadoop 136 ms, the DataNode 150 ms |
| No hold of Spark's outlasts 100 s | The same, on disks of 1 MB/s | Finding 4 |

As [before](auditing-three-hooks.md#what-it-found), Spark mostly keeps the 200 ms only by its exception. In 109 of 170 faults on disks of 10 MB/s some request took longer, and the longest 4.5 s.

## What it found

1. **A deposed leader gave out its old roster.** Leases rest on a quorum's word, but the roster was answered by whoever thought that it led. A leader that woke from a pause answered two waiting agents.
   They took its shorter roster for a log that had gone back, stored it and exited, in six tries of six. By the code, they would have forgotten a shut-out too, until their next answer.
   Each answer now waits for a quorum. The roster's thread does not, so a slow link between controllers costs it no throughput. Random faults had not met this; the story was written after reading the code.
2. **A restarted leader let a host that was shut out read its status.** The log calls a leader caught up once a quorum answers it, which is before it has applied its entries, so it heeded an empty roster.
   One try in 1,463 got in. A leader now heeds the roster as its term begins, which also closes a gap of 100 ms in which such a host could have had a lease.
3. **A joined cluster that lost every disk began again at term 1, and raised no alert.** Agents show a loss through their sessions. But hosts join again in another order, and an agent whose number changes restarts before it has a session.
   So all eight forgot their epochs, and nobody was told that shut-outs were gone. An agent now tells the leader when its copy of the roster does not fit, and is answered only once the loss is stored and the term left behind.
   The first mend believed only a host's own certificate, and its test still failed: an agent whose connection has just broken asks with its token. An agent that restarts while the controllers are away still cannot tell.
4. **Holds lasted 158 s.** 311 of 1,200 outlasted the 100 s, because a hold had been allowed to go on while its disk worked. No fetch failed. 6a645368 had restored the limit by the time that the run ended.
5. **With that limit back, clients wait at an idle disk.** The same run then let every request go by 100.01 s, and the busier disk thrashed. Requests for the host's other disk waited up to 16 s while that was idle, against 0.5 s
   with the longer holds, and the slowest fetch took 204 s against 159. In nine of ten such waits the server's thread was stuck or nothing was held for the idle disk. In the tenth, 37 released requests were ahead on the connection.
   No fetch failed. The manual excuses a connection that is not free, but the judge does so only after an agent's fault, and the run stays failed. This is [the last limit's](last-limit.md) cost on a real kernel, from one run of each.

`StaleRosterTest` has a case for each of the first three, and each failed before 8ed8cf7d.

## The runs

The load is the machine's, on 32 cores that other work shared. **Owed** counts a transfer once for each new leader that had to know it.

| Story | Commit | Load | Faults | Leaders | Owed | Verdict |
|---|---|---|---|---|---|---|
| `sleeper` | 533c76c6 | 104–141 | 16 | 11 | 56,034 | Failed: finding 1 |
| `shut_out` | 533c76c6 | 114–150 | 13 | 9 | 27,594 | Failed: finding 2 |
| `amnesia` | 533c76c6 | 103–138 | 4 | 4 | 1,800 | Failed: finding 3 |
| `enrolment` | 533c76c6 | 143–174 | 11 | 8 | 32,598 | Passed |
| `upgrade` | 533c76c6 | 147–160 | 5 | 8 | 19,542 | Passed |
| `chaos` | 533c76c6 | 134–184 | 142 | 46 | 210,992 | Passed, once [the judge was put right](#where-the-judges-were-wrong) |
| `chaos`, five controllers | 533c76c6 | 146–230 | 128 | 44 | 210,687 | Passed |
| `sleeper`, `shut_out` and `amnesia`, unchanged | 8ed8cf7d | 78–95 | 30 | 23 | 82,806 | Passed |
| `failovers` | 8ed8cf7d | 94–206 | 31 | 31 | 179,497 | Passed |
| `snapshot` | 8ed8cf7d | 194–207 | 5 | 4 | 13,434 | Passed |
| `crowd`, of 0 and of 2,400 | 8ed8cf7d | 85–160 | 18 | 20 | 103,368 | Passed |
| `chaos`, no relays | c2f787cd | 44–70 | 124 | 43 | 210,579 | Passed |

| Jobs | Commit | Load at start and end | Faults of agents | Others | Verdict |
|---|---|---|---|---|---|
| Spark | 533c76c6 | 94, 135 | 50 | | Passed |
| MapReduce | 533c76c6 | 135, 153 | 40 | | Passed |
| Spark's scans | 533c76c6 | 153, 159 | 40 | | No promise broken, but [failed for evidence](#where-the-judges-were-wrong) |
| Hive on Tez, one query | 8ed8cf7d | 35, 62 | 28 | | Right, with no fetch failed or task lost. Releases were not timed |
| Raw clients, with relays | 8ed8cf7d | 86, 201 | 16 | 53 | Passed |
| Raw clients, disks of 1 MB/s | 8ed8cf7d | 195, 57 | | 17 | Failed: finding 4 |
| The same | c2f787cd | 44, 65 | | 17 | Failed: finding 5 |
| Spark, TLS | c2f787cd | 65, 43 | 120 | 18 | Passed |

**The check was repeated at 7281ef55,** after the other changes had landed, at loads of 10 to 70. `failovers`, `chaos`, `enrolment`, `shut_out`, `sleeper` and `amnesia` had 229 faults, 117 leaders and 537,963 transfers owed.
They passed, `amnesia` only after [a correction to the judge](#where-the-judges-were-wrong). So did `upgrade`, and Spark, MapReduce, Tez and the raw clients under 50, 40, 22 and 70 faults. The other runs were not repeated.

## How long a failover takes

From the fault until the last of six agents has a new lease, in a joined cluster with relays. Logs were in memory, so no sync is counted.

| The leader | Times | Median and worst at loads of 42–70 | At 94–206 |
|---|---|---|---|
| Is killed | 4 | 262, 319 ms | 280, 290 ms |
| Is paused | 7 | 255, 331 ms | 291, 473 ms |
| Is cut off | 2 | 286, 312 ms | 295, 344 ms |
| Is cut off from its peers alone | 4 | 329, 386 ms | 317, 467 ms |
| Cannot send | 1 | 252 ms | 439 ms |
| Cannot receive | 3 | 541, 555 ms | 571, 603 ms |

In `snapshot`, at a load of 200, one took 910 ms.

**The roster's connections do not seem to slow a failover.** Two clusters ran side by side, at loads of 85 to 160. With 1,238 to 2,352 such connections at the leader, nine kills took 333 ms at the median and 568 at worst.
With only the six agents' own they took 373 and 402 ms. Askers come back over 9 s, so few handshakes fall within the failover.

## Where the judges were wrong

- **The new judge failed the first `chaos` run wrongly.** It held a leader to whatever had been acknowledged before it recorded its ledger. Term 43's leader was paused as it won, and recorded only after term 44 had begun, so it lacked 876 of that later term's transfers.
  The promise is about later leaders, and the judge now goes by terms alone. The same record then passed, and the run was not repeated. After that change it noticed nine planted violations.
- **It failed the last `amnesia` run wrongly.** It dated the loss of all disks from when the rig began to kill. The old leader acknowledged 60 transfers 6 ms after that, and the judge wanted them on the emptied disks.
  It now dates the loss from when all had died. The same record then passed, the first run of that story still failed, and the planted violations were still noticed. Nobody else has checked these two changes.
- **The last audit's judge wants some fault to meet a shuffle's hold,** even in a run of scans. Here 38 of 40 met a DataNode's, and none a shuffle's. It was left as it is.
- Five starts failed in the rigs' own mounting, before any node ran. The first run on disks of 1 MB/s gave up while writing its files, before any fault, and that wait is now an option.

## Promises that got weaker

Against e7be228b:

- **A plan may be much older.** A new leader issues its predecessor's last logged plan, which may stand for twice its agents' turns: 2.6 s with 2,400 hosts and 100 shuffles, and 20.6 s at most. Before, a planner of that size was late after 240 ms.
  In steady work the rule is now stricter.
- **A completion may wait 250 ms** before it is reported, where it used to leave within 50.
- **A replica or an agent that has just started admits no other host to its status port** until it has heard a leader.
- **Where hosts join by themselves, every controller holds the authority's key,** and a shut-out by `foreflow hosts` goes with the log if all disks are lost. A topology file keeps the former promises.
- The known issue of 100 s waits now also covers agents with under 10 MB behind full uplinks.
- The hook's own limit on a hold had gone from 170 s to 15 minutes, and is back.

## Not judged

- More than 12 agents with leases, real disks under the log, switches, and steering under the inherited plan beyond its epoch and lease.
- Completions under many failovers: played transfers end by their reducers or files, so only the runs of jobs and raw clients complete any.
- Renewal and expiry of hosts' certificates, a change of authority, the site's certificates, retirement by silence, and Kubernetes.
- Durability, epochs and leases rest on the nodes' own histories, which no client can see.

Two things are untidy, and were left. A restarted controller of a joined cluster refuses every agent until it has read its log, and both ends warn that the agent is not in the topology.
And during an upgrade from 0.2.0, upgraded leaders call themselves stalled and pass office to and fro until the last replica has followed.
