# The closing check of the release

A model that wrote none of the code played the cases of earlier bugs, ran the long suites, and upgraded a cluster from 0.3.1 and back.

**No data was lost, no answer was wrong and no job failed.** Two bugs are left open: [a slowed disk's stall](#a-disk-that-falls-to-100-kbs) and [holds of over a minute](#random-nights).
**The long suites did not all pass, and some did not run.** The machine's 32 cores had a load of 100 to 390 for nearly all of it, and much of this ran at a low priority. So a pass here says more than a failure on time does.

## The upgrade, and the way back

Three hosts, made of namespaces, ran a standalone Spark, three controllers and three agents, with TLS and a stand-in for systemd. They were installed from d8f4f864 by its own manual, and then followed the changelog and `docs/upgrading.md`.
One worker had 0.3.1's hook by its option, and two by attachment. One application lasted through each roll of restarts, beside a line of short ones. Workers were restarted only between applications.

The stages were: 0.3.1, new agents, new controllers, `install --steer-tasks` with a priority, an avoided disk and OpenLineage events, old agents, old controllers, and the new release again. At each, all hosts were hooked and guided, and their served bytes grew.
A host's mode, a shut-out and a forgotten job stayed so, and every ended run kept its times and shuffles.

| New release | Applications | Rounds, all right with no extra task | Retried fetches | Events and snapshots |
|---|---|---|---|---|
| 0e028c79 | 23 | 420 | 0 | None: the script's events lacked the `Authorization` header, and were refused |
| d8c7d49e | 20 | 361 | 0 | 0.3.1 opened the new snapshots, and the DAG was there after the second upgrade |
| d772cccc | 20 | 357 | 0 | The same |

An earlier run of d772cccc was stopped halfway to free the machine, with nothing wrong. The disks were in memory, so few requests were held. [A night on spindles](faults-under-steering.md) has the old hook under holds. YARN and HDFS were not upgraded.

- **The changelog's `sed` for restoring newer runs into 0.3.1 missed `slowdowns`,** and 0.3.1's parser refused the whole file. The step is corrected.
- **0.3.1 refuses a setting that it lacks,** such as `steer`. The way back now says so.
- After going back, a worker that still has the new hook gives 0.3.1's jar to its executors. They start and work.

**Stored state.** `StoredFormatsTest` had formats 1 and 2, and format 3 only as one roster. It now also opens three replicas, each with a snapshot and a log, that f8a86fc8's and d8f4f864's own classes wrote. All five releases open whole.

## The cases

There are 169 with a script. `pages-miss-slow-disk` is judged by hand, and was not played.

| Commit | Right at once | Right when played again | Wrong | Not played to the end |
|---|---|---|---|---|
| 0e028c79 | 160 | 8 | 1 | 0 |
| d772cccc | 164 | 4 | 1 | 0 |

| Case | At first | Cause |
|---|---|---|
| `slowed-disk-stalls-behind-read-ahead` | Wrong | [The product](#a-disk-that-falls-to-100-kbs) |
| `explain-misses-application-id` | Not set up | Stale. It compiles a file of `experiments/fleet-walk`, which is deleted. It is right with that folder from d8f4f864 |
| `rack-differs-from-hadoops` | Not set up | The checkout was in `/var/tmp`, which the case hides |
| `wide-shuffle-hangs-agent` | Wrong, three times | Load. With no agent it took 62 s, where it once took 16. On four cores of its own it is right, in 41 s like 0.3.1. **But its bystander waited 36 s against 0.3.1's 19,** and 60 against 29 on crowded cores, where it waited 48 with no agent |
| `many-applications-hang-agent` | Wrong | Load: the slowest fetch took 11.2 s, and later 0.5 |
| `departed-executors-use-up-watches` | Not set up | Its client got an empty answer, probably the sign of life after a hold of 4 s, and took it for a refusal |
| `passing-error-taken-for-deletion`, `replace-blames-sound-replica`, `shut-out-host-stays-relay` | Not set up | Their waits ran out under load |

At d772cccc the slowed disk's case was wrong again. `host-back-in-rack-is-unreachable` and `replace-blames-sound-replica` ran out of time in their set-up, and `shut-out-ignored-after-expiry` met a semaphore that `faketime` had left.
`departed-executors-use-up-watches` was wrong once, with nothing of its last shuffle managed. A starved agent would do that, but it was not shown. All four were right in the next run.

## The long suites

They ran at 0e028c79 (A), d8c7d49e (B) or d772cccc (C), whose product code is the release's. None was changed.

| Result | Suites |
|---|---|
| Passed at A | `LargeHostTest`, `CrowdIT`, `DataNodeVolumesIT`, `SoakIT`, `SteeredTwinsIT` |
| Passed at B | `UpIT`, `SparkIT`, `HadoopIT`, `TezIT`, `YarnIT`, `YarnTwinsIT`, `AgentSteersTasksIT`, `NightAlertsIT`, `RealPortsTest`, `SlowLoadTest`, `SpindleTest`, `TenTimesTheLimitsIT`, `LargeRestoreIT`, `LargeDeletionIT`, `GuardModelTest`, `BenchmarkJobTest`. Their expected failures still fail |
| Passed at C | `SparkTwinsIT`, `ProtocolTest` |

| Failed, and passed later | The failure | The pass |
|---|---|---|
| `AlertsIT` | No long hold came. A starved agent holds nothing, by design, though its log was not kept | B, on four cores of its own |
| `CertificateChangeIT` | A status call timed out | The same |
| `NameNodeInstallIT` | `doctor` ran while the agent had no lease | The same |
| `NameNodeCostIT` | Calls were 8% slower, where 5% is allowed | C, on four cores of its own |
| `TwinsIT` | The agent had read nothing ahead for the DataNode | B, at half the load |
| `ExplainIT` | In `observe` mode agents timed 6.4 s of waits and Spark 1.3, where they may differ by 3 | C |
| `RollingRestartIT` | Twice its faults, at fixed times, did not strike amid the slowed jobs' fetches. No fetch failed | C, at a load of about 60 |
| `RemovalIT` | Its ten minutes ran out | B, at a higher priority |

| Not passed | What happened |
|---|---|
| `RandomNightsTest` | [A bug](#random-nights) |
| `RestartTogetherIT` | Leases came after 5.0 to 6.0 s at B and 4.9 to 7.3 in two runs at C, where 5 are allowed. It had four cores, beside a load of 90 or more on the others, and it asks for idle ones. It then failed on an idle machine too: 6.1 to 8.3 s under `taskset` on four cores, and 7.8 to 10.9 with no `taskset`. No earlier commit was run beside it, so a regression is not ruled out. It is now an expected failure |
| `PassingFaultsIT` | At B it recovered from all 40 faults of directories and all 8 at a first start, and was stopped after 40 minutes. One cluster had no lasting leader in its first 300 s. At C, at a load of 200 to 370, eight of ten tests did not recover within their minute. The logs that were read show threads stalled for seconds, and handshakes that timed out. Those of a late mount and of a late network then passed, so each test has passed once, but the suite never whole |
| `HookFaultsIT` | Stopped after 40 minutes, with no verdict |
| `RunIT`, `ChurnIT`, `LargeStormIT`, `CrowdedCoresIT` | Not run in this check |

## Promises, eased tests and leads

| Open at 0.3.1 | Now |
|---|---|
| A set `streams_per_disk` could be exceeded | The setting and its promise are gone |
| A hold could last a minute | It still can. The promise stands, with a known issue and three expected failures |
| The sweep of random nights tolerated 1% | It tolerates none, and is not marked as expected to fail |
| `AlertsIT`, the trickle in `HadoopIT` and `EstimateTest` were eased | Each has [an independent reading](second-reading-of-tests.md), which calls it weaker. The trickle keeps its limit and runs with the timed tests. `EstimateTest` gained a stricter row. They stay so |
| `ChurnIT` was eased | That reading covers its JVM. [Its own entry](bugs/churn-test-fails-on-two-cores.md) has the later changes, which were not read here |
| No lease for 10 to 15 s after controllers restart together | [It is processor time](starting-controllers.md), and is shorter. It is still over 5 s on a busy machine, which is a known issue |
| A heap that kept rising, and 1,764 lapses | [Another entry](ten-thousand-hosts.md#a-heap-that-seemed-to-keep-rising) explains the heap, and gives possible causes of the lapses |

## A disk that falls to 100 kB/s

The case is `slowed-disk-stalls-behind-read-ahead`. Its limit is 100 s for another job's block of 100 kB, with no timeout. [Two earlier runs](one-reader.md) had taken 83 and 84 s.

| Cores | The block, s | Connections that timed out | Fetches retried | Fetches failed |
|---|---|---|---|---|
| Shared, at a load of about 200 | 149 | 1 | 8 | 0 |
| Shared, at a load of about 300 | 172 | 2 | 16 | 0 |
| Shared, at d772cccc and a load of 40 to 160 | 119 | 2 | 16 | 0 |
| Four of its own, and watched only until the block came | 110 | 0 | 0 | 0 |

In the last run the device had 21 requests of about 0.5 MB just after it slowed, which is 110 s of work, and the first load to end had 6.2 MB. So the kernel holds more than the 8.4 MB of two slices at 150 MB/s.
Slices grow with the rate that the agent has measured, a probe can add 4 MiB, and a late agent deepens the queue. Which of these did it was not traced. A test of the last, with an agent that is 0.2 or 0.3 s late, showed no deeper queue.

It is left open. A shorter queue would be paid for on every sound disk, and the fault is a slowdown of 1,500 times. At 0.3.1 the block took 146 s or more.

## Random nights

Of 4,000 new nights from seed 123000000000, two held a fetch for over a minute. With [the two of 10,000 before](one-reader.md#what-is-left) that is one in 3,500, so a run of 2,000 fails about four times in ten.
The test is right and is unchanged. Every job of those nights ended with every byte verified.

| Seed | Night | Holds |
|---|---|---|
| 123000001572 | Hadoop, with 3 MB for the agent. The host is paused for 50 s, and a switch for 87 | 57 of 89 to 97 s, at a disk that needed 52 to 59 s |
| 123000003969 | Spark, with 79 MB and **no fault** | 8 of 64 to 70 s, on a host whose disks needed 6 and 49 s. All ended within half a second |

The second is new in kind, since the known issue had spoken only of faults. A request is let go at 58.5 s only if it is the next of its stream, which may be the cause, but that was not traced. Both are expected failures now.
