# Faults around weak and dead uplinks

Since [the last check](faults-under-steering.md), Foreflow has begun to steer DataNodes' connections, and has a new rule on free space and new patches in the DataNode and the executor.
A model that wrote none of this read the changes, and ran 22 real nights: 14 with Foreflow, and 8 twins without it that met the same faults of disks, links, executors and hosts.

**Every answer was right, no job failed, and marks ended within 122 ms.** The rule on free space broke its promise on disks of different sizes, which is mended.

## The promises

| Promise | What was recorded | Result |
|---|---|---|
| Every answer is right, and no job fails | Each job's checksum | Held: 30 of 30 in every night |
| No fault of Foreflow's fails a task | Each lost task's reason | Held. With Foreflow, every failed task came from a killed executor or a crashed host. After the full-size crash there were twice as many as in the twin: see 3 |
| Marks end within 200 ms | Each marked packet, as it left its host | Held: the last came at most 115 ms after an agent was killed or paused, and 122 ms after controllers were. On separate machines the clocks differed by up to 200 ms, so only faults of agents count there |
| Advice ends within 200 ms | The last lease in each advice file | Held: 178 ms for a host's disks, and 171 ms for the NameNode. That a hook obeys it was not timed |
| No fetch is held for a minute | Each fetch, in its reducer | Held: the slowest took 41 s, at a disk that had stalled for 30 |
| No file is left behind, or lies where Spark does not look | Spark's directories | Held, but for a crashed host's: 65 files against the twin's 73, and 371 against 449 |
| No block has worse racks | `fsck` | Held: each was in two racks or more |
| Steering costs at most a tenth of a disk | Free space, twice a second | Held in the nights: the fullest disk had at most 9 points less free than the twin's. But see 1 |
| 0.3.1's hook works with new agents | One night | Held |

## The nights

Each figure is of one run on [this rig](../experiments/uplink-fault-nights/README.md), with Foreflow's first and the twin's second. Foreflow always ran first, except where a row uses an earlier twin.

The small nights had three hosts in three racks, three controllers, and scale 0.5. They shared 28 cores with other work, at loads of 29 to 188, so **their times show no gain or loss**.

| Faults | Commit | Makespan, s | Slowest fetch, s | Failed tasks |
|---|---|---|---|---|
| `links`: two weak uplinks, 9 kills and pauses of agents, 5 of controllers, a killed executor | fe52420a | 82, 74 | 5, 31 | 0, 4 |
| The same, with 0.3.1's hook in the workers | c6976b63 | 43 | 6 | 0 |
| The same, spraying | 094d50f8 | 50 | 6 | 0 |
| The same, once spraying had been taken out | 4d172135 | 50 | 4 | 3 |
| `disks`: one slow, one stalled for 20 s, 11 kills and pauses of agents, a killed leader, 3 killed executors | fe52420a | 78, 66 | 16, 23 | 1, 1 |
| The same | 094d50f8 | 52 | 22 | 4 |
| `dead`: a weak uplink, one that drops everything, and then one that is down. Routing has withdrawn the last two | 1f5af167 | 57, 57 | 2, 14 | 0, 0 |
| `dead-only`: spraying, beside an uplink that drops everything. It had no twin | 1f5af167 | 42 | 3 | 0 |
| `crash`: a host is silent for 15 s, with a slow disk, a weak uplink and a paused leader | c6976b63 | 72, 65 | 3, 5 | 14, 27 |
| `full`: five disks with 20 to 33% free, beside two slow ones | c6976b63 | 50, 44 | 6, 5 | 0, 0 |

Those nights barely press on the page cache, so the site's night ran too, at full size on seven machines.

| Faults | Commit | Makespan, s | Slowest fetch, s | Failed tasks |
|---|---|---|---|---|
| `site`: a weak uplink, a slow disk, a stall of 30 s, 26 kills and pauses of agents, 6 of the controller, 2 killed executors | fe52420a | 211, 254 | 41, 32 | 6, 0 |
| `site-dead`: an uplink drops everything, and routing has withdrawn it | 1f5af167 | 161, 180 | 16, 18 | 0, 0 |
| The same, spraying | 1f5af167 | **189** | 14 | 0 |
| `site-crash`: a host is silent for 40 s, with a weak uplink, a slow disk, a stall, and a killed controller, agent and executor | c6976b63 | 239, 261 | 23, 41 | **76, 37** |

In `site`, the six tasks had been running in the killed executors. The twin's killed executors lost none.

## What it found

1. **The rule on free space assumed disks of one size.** It compared free bytes, but YARN's limit is a part of each disk. Among 1,500 drawn hosts with disks of 4, 8 and 16 TB, whose work stayed under that limit without steering,
   steering took a disk past it in 220. In 6, later files that cannot be steered did not fit. A large disk also raised the mean so far that no smaller one could take its files, so it was never avoided, even on an empty host.
   The rule now compares the room before the limit, and counts no disk for more than the smallest holds. Both counts are then 0, and equal disks are treated as before. `MixedDisksTest` failed on all three points.
2. **Spraying loses while an uplink is dead and its ports stay up.** It took 189 s, against 161 without spraying and 180 for Spark alone. No task failed. [It has since been taken out](spraying.md).
3. **A crash can cost a host twice.** In Foreflow's `site-crash`, the drivers gave the executors up before Spark's master gave up the worker, so the master sent orders down a dead connection. That connection was reset after the host had returned,
   and the master dropped the new worker too, with nine tasks. Foreflow does not touch that connection, and in the twin the timeouts came in the other order. The other extra failures were fetches of the crashed host's outputs.
4. An agent that has been paused for 4 s can log that a sound disk does not answer. That was seen once, and is not mended.

## The tests

| Changed test | Is it as strict? |
|---|---|
| `SparkTwinsIT.steeringFillsNoDiskEvenIfTheAgentDiesHalfWay`, `DataNodeVolumesIT.volumesFillEvenlyInTheEndThoughOneIsAvoided` | Yes for answers and full disks, and each has a new upper limit. They demand less avoidance, since the rule now gives less. Even placement would still fail both |
| `FullHostTest` | Yes. Its thresholds follow the rule's 10 GB, and are closer on each side |
| `LongRoundTest` | Yes. A long ranking must now give signs of life, and the case of a stuck one has begun to pass |
| `ArchiveIT` | Not by itself. It no longer checks the dashboard's series for jobs, and only a long test in `NightAlertsIT` does |
| `AlertsIT`, `NightAlertsIT` | Yes. Together they still see every shipped alert fire |
| `NameNodeAdviceIT.aDeposedLeadersTableIsNeverUsedAgain` | Yes. The deposed leader wakes 3 s later, and the assertion is the same. It passed once |
| `SocketMarksTest`, `HookedMarksTest.aServerThatFallsSilentIsRenewedNoMore`, `AuthorityNotesTest` | Yes. The limits are the same, and the cases that went were of 0.3.0 |

`DataNodeVolumesIT.steeredDataNodeTakesAllThatItsUnhookedTwinDoesAndEndsNoFuller` had timed out on a busy machine. At a load of about 130 its six seeds passed, in 38 to 68 s each against a limit of 240, and none hung.

`AlertsIT` had once missed `ForeflowLongHold`. It passed twice, at loads mostly over 100. In a third run its agent was paused for 150 ms, and it then missed that alert:
[a lapse of the hook's lease](bugs/hung-disk-stalls-handler-at-once.md) ends the hold. A starved agent is therefore the likely cause, and the test can still fail on a busy machine.

## Not tried

The nights had no YARN, no NameNode failover, no IPv6, no hardware switch, and no disks of different sizes. Nothing checked the ledger across failovers, or `uninstall`.
