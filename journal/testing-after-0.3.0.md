# Testing after 0.3.0

Three models tested release 0.3.0 (commit f8a86fc8) as separate real processes: one the core, one the connectors, and one the operator's tools. A find had to repeat, and to pass with its trigger left out.
They made 22 finds, and none gave a job a wrong byte or answer. Most causes come from reading. The machine was overloaded, so counts are firmer than times.

Other models then tested the first fixes, at commit 22f61117. They made nine more finds, of which the fixes had caused eight. Tests of the fixes to joining, `install`, `estimate` and the marks, at 2cc118c1, made 13 more, and a test of the hook at cf1a624b made three. One more was in [a fix that was not merged](bugs/far-leader-reelected-keeps-office.md).

Three more models tested commit 6c90e239: one kept [a record of clients' requests](#the-record-of-clients-requests), one followed the manual, and one gave the core passing faults. They made 3, 7 and 12 finds. One of those failed a real job.
Five others tested the fixes that followed, and made 25 finds, nearly all of which those fixes had caused. One gave [wrong bytes to a client with its retries off](bugs/refused-chunk-shifts-later-blocks.md).

Three more tested commit e1582b48: one kept a second record, one tested the core, and one the operator's tools and their answers. They made 2, 9 and 7 finds, and four of their leads proved true.
The worst gave [other maps' bytes to a Hadoop reducer](bugs/later-maps-overtake-handlers-error.md), as 0.3.0 does.
Five models tested the next fixes, and made 18 finds: three in marks and office, seven in joining, one in the scheduler, and seven in answers, shut-outs and addresses. Those fixes had caused eleven.

Three more tested commit 4cb2564e, in the same three parts, and made 2, 6 and 9 finds. None lost a transfer or gave a wrong byte.
Two models tested the first fixes for those, and made 10 finds, of which the fixes had caused four. Two more tested the next fixes and made 15, of which they had caused eight. Four fixes were then undone, in whole or in part.
The last tested the mends of those, at 754f4849 and after, and made three finds, of which the mends had caused one.

[The bugs](bugs/README.md#after-030) have their own entries. These finds are told under other names:

| Find | Entry |
|---|---|
| For a replicated block, the hook copied 190 MB onto an executor's heap. No lost executor was proven | [The hook did more than delay](bugs/hook-does-more-than-delay.md) |
| After `mode active --application`, another application's requests stayed held for 18 to 22 s | [A trial left holds](bugs/trial-leaves-holds.md) |
| A hooked worker with no service switched `service_log` off, so the agent heard of none of 50 MB | [It counted as a server](bugs/worker-without-service-counts-as-hooked.md) |
| With no inodes in `/run`, no hook connected and `/health` was ok | [`/health` missed it](bugs/health-misses-unwritable-door.md) |
| Three ways in which an outage or a second address misled a host with two cards | [Renumbered hosts](bugs/failed-look-renumbers-host.md) |
| A stage that was run again cost its tenant nothing, and a second read with no reading ahead escaped the rules | [A self-join](bugs/self-join-escapes-job-rules.md) |
| A rename by a reboot kept the old transfers | [A renamed host](bugs/renamed-host-counts-twice.md) |
| Two ways in which a deleted directory's wait harmed other fetches, and its shorter wait | [A deleted directory](bugs/deleted-directory-holds-fetches.md) |
| A weekend set Monday's forecast | [One odd night](bugs/one-odd-night-sets-forecast.md) |
| A failed observed night confirmed a saving | [A night that a failure cut short](bugs/failed-night-vouches-for-saving.md) |
| A restarted agent dropped unwritten blocks | [The only good copy](bugs/drop-loses-unwritten-blocks.md) |

## Found right

### The core

| Tried | Result |
|---|---|
| Three recorded runs with joined hosts, relays and 3 or 5 replicas, under kills, pauses, cuts, slow and wiped disks, ext4 power cuts, restores and refusals | The tester's own checker found no lost transfer or destination, leftover or stale epoch in 10.8 million checks. These runs fetched no bytes |
| Real traffic through 14 agents, under the faults of `faults.yaml` | 126 GB were verified, and `foreflow check` passed. The machine was too busy for timings |
| The cap of 125,000 blocks with no destination | Exact in 27 checks. Blocks that are skipped at the cap are not announced when room returns |
| A stalled planner | Stalls of 145 ms ended no lease. Those from 400 ms ended all within 188 ms |
| A relay that repeats or alters frames | No lease grew longer |
| One slow disk, catching up over 20 Mbit/s, and a silent host's return | Right |
| 56 passing faults of an agent's directories, clock, name and address, at a start or while it ran | Each had a lease and a managed fetch within 6 s. A hung hook directory could not be set up |
| 21 such faults of one or all controllers | Each had a leader and a lease within 18 s |
| Differing topologies | Both ends logged it, and only the wrong entries were refused |
| 39 rounds of 400,000 transfers and two faults, with relays, agents and controllers of 0.3.0 and 6c90e239 mixed | Each ended with the exact count |
| Ten times five of an agent's limits, with the shipped heap | At most 272 MB was live, and no bystander's fetch failed |
| Six joined hosts under 140 faults, with 63 terms and a ledger that was often full | By the nodes' histories, none of 3.3 million acknowledged transfers was lost. Destinations were not checked |
| A rolling upgrade from 0.3.0, a step back, a second upgrade and a lost log, with shut-outs, voidings and both releases' tokens | 28 of 28 checks |
| A silent relay, and a leader that woke | Four relays were left within 552 ms. Eight leaders were neither ready nor `complete` |
| A reporter's port down, gone and back, its pause, and eight failovers | Right |
| 39.6 million live transfers, with a wiped follower, a killed and a paused leader, and a restart of all | The exact count on all three each time |
| Relays under 53 faults, with agents of 0.3.0 mixed in | Right |

### The connectors

Each was run once.

- MapReduce with the ShuffleHandlers of 2.10, 3.3 and 3.5, with marks and mixes of TLS and keep-alive, while agents were killed, paused and switched between modes.
- A disk that hung for 172 s under MapReduce.
- The fallback of push-based shuffle on YARN, with a NodeManager killed.
- HDFS with tokens, encryption and appends.
- With the hook only: Spark's service on Java 8 and 25, with attaching, SASL and AES; full shuffle disks; and duplicate and rewritten outputs.
- A timeout of 6 s on an overloaded disk. Plain Spark failed 24 fetches, the hooked one none, and 19 after the agent's kill.
- Attaching to loaded DataNodes and ShuffleHandlers of Hadoop 3.1 to 3.4.
- Hive with Tez's asynchronous HTTP by itself, and with `max.connections`.
- Broadcasts, sequential readers and HDFS scans beside a shuffle, and a reducers' host that was cut off for 115 s.
- HDFS with Kerberos and SASL's privacy, and Spark 3.5's service with Log4j 1 and no hook.

### The operator's tools

- Kerberos on a real ResourceManager, with expired tickets, new keytabs and a paused KDC.
- A Spark master's failover.
- SNMP 3, through switches' restarts and changed engines.
- A rolling upgrade from 0.2.0 and back, that release's snapshot, and the log of 9b87c53a.
- Backup and restore of 204,000 runs.
- `up` with two applications.
- `verdict` on disks that were cached, sequential, seeking, or shared with writes.
- From the archive, word for word, with a stand-in for systemd: installing, tables, backup and restore, replacing and adding replicas, a change of authority, and removal.
- An upgrade from 0.3.0 and back under a Spark job, with all 88 of its answers right.
- Directories of 32c34be. A lone replica's needs the `replica recover` that it names.
- Twelve of `doctor`'s fixes, as printed.
- `install` beside a real NodeManager and DataNode, and an upgrade from 0.3.0 and back under MapReduce jobs.
- `explain`'s bytes, against Hadoop's counters for six jobs and Spark's for five. For one MapReduce job it gave 0.3 s of fetching, where the fetchers' 0.66 s include connecting.
- Snapshots that 32c34be and 9b87c53a wrote, by their counts of 800,000 transfers.
- `up` with Hadoop, a priority both ways round, and two equal tenants, which ended within 5%.
- The range of the time saved on a spindle: 17 to 270 s, for 32 s measured.
- 94 ways of saving an event log, `yarn-site.xml` and `controller.yaml`.
- A restore of 391,000 runs, which took 63 s. `doctor`'s fixes for switches, reporters of either release, Btrfs, and the demo.
- The six wrong answers of the lab's pages, by Chromium's rendered text.

### The record of clients' requests

At 6c90e239, two joined hosts under three controllers each had Spark's service, a ShuffleHandler and a DataNode. The clients were Spark's, Tez's and HDFS's own classes, with Spark's and HDFS's retries off.
Four runs had 6,649 requests for 24 GB, and 109 kills, pauses, cuts, hung disks and wiped replicas. The tester's own checker, which noticed five planted errors, found no wrong byte, failed fetch, lost transfer or stale epoch.
Another 656 requests were refused inside Tez's client, by a mistake of the harness. The record had no marks, TLS, disk errors or killed servers.

At e1582b48, six runs had 26,211 requests, 184,005 blocks and 135 faults of 23 kinds. They covered Spark 3.5 and 4, the ShuffleHandlers of 2.10, 3.3 and 3.5, a DataNode and encryption. Five had marks, one had joined hosts, and two had a twin without Foreflow.
That tester's checker noticed 24 of 24 planted errors, and covers 21 promises, mostly in part. Apart from its two finds, every request ended, and none failed without a fault of its own server, link or disk.
34 new leaders had every transfer that was due, and no client waited over 5 s at idle disks. It excuses wrong blocks behind a server's own error, which the plain twins had too, and marks that a client's reset echoes.

Another model ran that checker at f8b1bdc5 with encryption, and at aa87e7a2 and 5c6ac8ad with joined hosts: 26,324 requests, 193,748 blocks and 113 faults. No block was wrong, but **the checker passed none of the three.**
It named 18 failed Spark fetches. Five were of a fault of plain Spark 4 under TLS, eight came with deleted files, and five were not examined. The last run stalled for 40 s on the busy machine, and had a failover of 1.1 s.

A third model made the checker trace each failure to a cause, which it excuses only if the same run's twin without Foreflow met it at the same server. That checker notices 49 of 49 planted errors, and covers about 30 promises, most in part. No whole job runs in it.
The earlier 18 failures were not traced, but plain Spark showed the first two kinds too. That model's own records led to two finds. After their first fixes, a fourth model ran the checker unchanged at 3331e7c4:

| Record | Requests | Blocks | Slowest failover | Verdict |
|---|---|---|---|---|
| Joined hosts | 8,686 | 60,772 | 565 ms | **Failed** for eight fetches on one connection that was closed for a deleted file. Its request seems to have arrived after the deletion, where plain Spark closes too. That is inferred |
| The same, with another seed | 8,960 | 65,892 | 878 ms | Passed |
| TLS and marks | 7,476 | 51,675 | 696 ms | Passed |
| The same, with another seed | 8,835 | 66,192 | 676 ms | **Failed** for [a file that stayed open](bugs/tls-hang-up-leaves-file-open.md) |

## Corrupt blocks

[An earlier run](auditing-the-hook.md) had I/O errors and corrupt blocks, and its disk was blamed. One second of failed writes gave corrupt blocks and aborted jobs without Foreflow too: in 2 of 3 plain runs, and 2 of 2 hooked ones.
That fits, and proves nothing. With no forced write-back, only the hooked run was harmed, once in two, perhaps because the agent [dropped cached blocks](bugs/cached-shuffle-dropped-before-second-read.md).
Such drops [did lose blocks](bugs/drop-loses-unwritten-blocks.md) that the cache still had.

## Leads

None of these has been shown to be a bug, or ruled out.

| Lead | Evidence |
|---|---|
| Several racks that rejoin at once may make the planner late. One takes it up to 51 ms | Read |
| After a passing fault, a controller that was restarted again was not ready within 45 s | 5 of 21 times, four of them on an overloaded machine |
| A leader's `live_transfers` was about 4,000 below what had been acknowledged, and exact at the end | 1 of 78 checks |
| Beside a shuffle, small HDFS reads and `fsync` took 1.7 to 3 times as long as without Foreflow | Seen once |
| A minute after a flood of executors, the thread that watches files still took a whole core | Seen once |
| `HadoopIT`'s trickle took 31 s, where 18 are allowed. That was Hadoop 3.5 with no TLS, and the cause is not known | Seen once, on two cores of a busy machine. In 3,000 repeats on two cores, most with lapsed leases or a paused server, none took over 4.5 s. Signs of life do not depend on the hook's 30 s timer |
| After a burst of 100,000 requests, running fetches can stay unmarked | Seen |
| After a change of authority among controllers of two releases, a partly cut-off one led for 8 s | Seen twice |
| Not all of thousands of slow readers count as marked: 1,897 of 2,003, and 3,501 of 6,000 | Seen twice |
| Beside Spark clients that got nearly three times as much, HDFS clients got a quarter less than without Foreflow | Seen once |
| A leader on four cores handed over just after its first snapshot | Seen once. Two later runs had no election, but more lapses then |
| Beside 2,000 slow readers, a cached fetch of 1 kB seemed to be held for 4 s | 3 of 6 runs |
| With reducers, a tester's count of the ledger differed with no fault. Its checker is the likely cause | Seen |
| With the site's certificates, a moved and renamed host did not restart to join again | Seen once |
| With 39.6 million live transfers, new leaders handed over at least three times in 10 s | Seen, at loads of 70 to 180 |
| With `maxChunksBeingTransferred` and `chunkFetchHandlerThreadsPercent`, 30 failed fetches could not be traced | Seen. Five came amid disks' errors or renames |
| An absent agent's disk looks idle, so the planner may hurry its shuffle for two minutes | Read |
| A shuffle that just fits the memory of two hosts took 6.3 s, against 3.9 without Foreflow | Simulated |
| `explain` does not take a name as `forecast` prints it, with `#` | Seen |
| After skipped hourly runs, `forecast`'s warning names the wrong ones | Seen |
| An empty `runs.txt` restores nothing, with no warning | Read |
| `install` finds an authority's key missing only after it has changed the machine, if the settings give it another path | Seen once |
| Weekly jobs with names like `pay Friday Jan 8` and `pay Thursday Jan 7` may be taken for one | Read |
| `doctor` probes only the first far hosts, and no page says how to undo a switch's rules | Read |

After a 14 s pause of the last replica of 0.2.0 during an upgrade, going back left no leader. 0.3.1's manual has that condition.

## Not reached

| Part | Not tried |
|---|---|
| The core | The limits of 8 and 48 MiB, memory at 2,400 hosts, and over 8,192 shuffles on real processes |
| The connectors | A secured NodeManager |
| The operator's tools | Kubernetes with jobs, and a silent KDC since its fix. No test holds `explain` to MapReduce's own record |
| The long suites | They have passed, but not on one commit: `RunIT` and `ChurnIT` at 6d1f8a86, those with real frameworks and the hook's at 230e7419, and the others at 3331e7c4. `LargeStormIT` and `CrowdedCoresIT` have not run on an idle machine |
| The fixes | The fix for weekends was only rerun. Those to pauses on ZFS, large rosters, `handover.json` and 0.3.0's shut-outs were only read. The changed units have not run under a real systemd, nor the changed chart under a kubelet |

The earlier leads on controllers are settled in [the entry on passing faults](passing-faults.md). These were not followed up:

- The chart's token lasts seven days with `existingSecret`. Its values now say so.
- Beside a very wide shuffle, a fetch of 1 kB waited 19 s, once.
