# The journal

Each entry records one decision: the problem, the options with their numbers, what failed, and why the choice was made. Entries
are not kept up to date, so their figures and class names are those of their day. [The manual](../README.md#the-manual)
describes today's product, and [experiments](../experiments/README.md) keeps the designs that lost.

Gains below are the entry's own, and are simulated unless they name real processes or machines. They come from different commits
and cannot be added up. A pair such as 578 / 96 is a makespan and a mean job time, in seconds.

[Bugs](bugs/README.md) have an index of their own, and two entries have what their fixes cost, [before 0.3.0](cost-of-the-fixes.md) and [after it](cost-of-the-fixes-after-0.3.0.md).

## Disks and memory

| Entry | Decision | What it gained |
|---|---|---|
| [Disk gate](disk-gate.md) | Learn each disk's limit, using sockets to tell a slow disk from a slow network | Level with a gate that is told the limit: 95.4 s against 95.8 s on real processes |
| [Read-ahead](read-ahead.md) | Have all hosts favour the same reducers. This was the first design | Small blocks with 256 MB of memory: 23 s, against 95 s for a fixed read-ahead |
| [Block cache](block-cache.md) | Keep one cache, and have all disks read the same gangs of partitions | Cured a hang, and took 16% off the makespan with 1 GB of memory and 31% with 16 GB |
| [Doing no harm](doing-no-harm.md) | Sweep many shapes against every baseline, and mend the worst losses by cause | The worst of 150 single jobs went from 56% behind the best baseline to 5% |
| [Agent memory](agent-memory.md) | Count bytes in transit against the agent's memory | Stalled reducers can no longer double it |
| [Map stage](map-stage.md) | Choose what is written before the kernel writes everything, and follow merges by the pages that come back | SQL with all of Spark's defaults on real machines: 302 and 201 s, against about 560 and 425 s |
| [Page cache](page-cache.md) | Hold blocks in the page cache, and queue long runs before tasks come to them | A reduce stage of 100 kB blocks on real machines: 15 s, against 70 s for well-tuned Spark |
| [One policy](one-policy.md) | Order reads by gangs everywhere, and let runs slide while memory has room | Level with the two policies that it replaced, and a job on a fragmented host in 28 s instead of 72 |
| [Real cluster](real-cluster.md) | Recognise a shuffle of small blocks before it has made progress | Mean of three jobs on real machines: from 27-42 s to 22-25 s |
| [Bounded work](bounded-work.md) | Keep running sums, and do long walks in slices | 2,000 reducers on 20,000 outputs: from a hung agent to 1.1 s, on real processes |
| [Speculation](speculation.md) | Guess only as far as started reducers justify | A real `take(1)`: from 21 s and 406 MB to 1.3 s and 9 MB |
| [The queue in seconds](queue-in-seconds.md) | Give the kernel one second of each disk's measured rate | Another application's wait at a slow disk: from 67 s to 1.1 s, on real processes |
| [Quiet connections](quiet-connections.md) | Serve a quiet connection's shortest block out of turn | Short timeouts are kept, for up to 4% of most mean job times |
| [Spare memory](spare-memory.md) | Count a warm page cache as spare | Such a host had 2 GiB or nothing for reading ahead |
| [Each byte once](each-byte-once.md) | Make loaded pages active, drop in batches, and keep small shuffles cached | Found that the agent dropped what it had read ahead of tiny blocks: from 117 s to 41 |
| [Scheduling tables](scans.md) | Hook the DataNode, read exact ranges in long runs, and drop behind | Dropping is worth as much as long runs |
| [One order for a disk](one-order.md) | Queue tables, shuffles and spills together, and keep the head of every output | 158 s to 132 on capped disks. A shallow queue lost |
| [Where the night goes](where-the-night-goes.md) | Leave the disk's order as it is | Disks and cores each have about 100 s of work, and no variant gained beyond the noise |
| [The last limit](last-limit.md) | End every hold at 100 s, though a disk may then collapse | Longer holds were faster, but broke a promise |
| [Room for other reads](room-for-other-reads.md) | Pause after each second of runs, while others use the disk well | Real Spark read its cached partitions in 3.0 s, against 20 s. A night takes 145.6 s either way |
| [Holds of a minute](holds-of-a-minute.md) | Audit holds with no excuses, on nights with faults too | About one night in 500 still fails |
| [Dropping only what was read](dropping-only-what-was-read.md) | Drop a page only if the agent read it from the disk, or saw it reach the disk | No block is lost after failed writes. Dropping only what was read cost a real night 4 GB of reads and about 5%. Written pages won back about half of the reads |
| [One measure of a disk](one-measure-of-a-disk.md) | Learn a seek and a rate from the kernel's counters | Times within 8% and rates within 10%, at the median |
| [Slow or busy](slow-or-busy.md) | Time two neighbouring reads, since counters cannot tell | 50 of 57 disks at a half or a quarter named within 15 s, and no false alarm |
| [Only the agent reads a disk](one-reader.md) | Keep the scheduler core in which a fetch goes once memory can answer it | It equals the gate on a real night, with a third fewer lines. Short holds lost by 12 to 50% |
| [What is already on a slow disk](slow-disks-first.md) | Give its shuffles the memory, long runs and the first turn | A stage on spindles took 22 s and not 26. The simulator shows no gain |
| [A disk's share of new files](disk-shares.md) | Divide new files by chance, by the square of each disk's fresh wait | Avoiding only named disks can lose to stock, and giving all to the shortest wait herds |
| [Borrowing space](borrowing-space.md) | Borrow 1% of a disk for tasks' files, and never repay it | Repaying failed jobs with no fault. No rule that moves a file lets every job fit |
| [A hook in tasks' JVMs](task-hook.md) | Have the task draw a file's name or directory again | Links and fewer directories lost outputs. The hook costs about 0.1 s a JVM and 20 µs a file |
| [Steering in the NameNode](namenode-hook.md) | Reorder replicas and draw hosts again, beyond a margin | A call takes under 5% longer with 240,000 disks advised |
| [Comparing replicas and hosts](comparing-replicas.md) | Compare a block's own replicas by measured times, and hosts by storage type | Guessed queues kept 481 of 800 small reads on a slow disk |
| [The table of waits](table-of-waits.md) | Pass only changed rows through the leader, to NameNodes' hosts | 240,000 disks cost the leader's loop 1.6 ms a second |
| [Racing the steering](racing-the-steering.md) | Steer tasks' files, new blocks and HDFS's reads together | Without the NameNode's part, the stage that meets the slow disk takes half as long again |
| [The stall on a slow disk](stall-on-a-slow-disk.md) | Activate a load's pages piece by piece | Evicted pages had been read again 64 kB at a time, so fetches waited for a minute |
| [What writes wait for](what-writes-wait-for.md) | Keep ext4 from flushing each index as it is closed | 10 s less of a host's 114 s of seeking. Table writes do not wait for disks |
| [What a crash costs a night](what-a-crash-costs.md) | Give no silent host up sooner than Spark does | `bad-night` took 266 s against 357, in one run each on separate machines |
| [What scans wait for](what-scans-wait-for.md) | Let a task wait for each cold block fewer times | Map tasks are 4 to 8% shorter, and the night is not. Seven other designs lost |
| [Spreading a shuffle evenly](even-outputs.md) | Leave outputs where the shares put them | A rule took the fullest disk from 1.9 times the mean to 1.5, and the night took as long |
| [An agent that wakes to cold caches](waking-cold.md) | Wake less often, and see when a host is fully cached | A fifth less processor time. A cached job is still 13% slower |
| [Bad nights](bad-nights.md) | Rename lone spills again, and keep the small margin of space | A night with a slow disk ends 1.67 times as soon on real processes. A larger margin failed a job |

## Order and paths

| Entry | Decision | What it gained |
|---|---|---|
| [Ordering](ordering.md) | Order by slack, and brake shuffles that pile up at one disk | 578 / 96, against 696 / 101 for smallest first |
| [Foresight](foresight.md) | Learn the graph of jobs from earlier nights | 7.4% off the makespan of twelve nights, for 10% more mean job time |
| [Slots](slots.md) | With history, hurry the reducers on hosts whose slot queues are behind | Harrow's night took 3,417 s, against 3,897 s with history alone. Unbraking them took waits to 111 s |
| [Forecast](forecast.md) | Play the learnt night out 200 times, and let unknown runs stand in for renamed jobs | Within 10% on 85% of 48 nights, against 58% |
| [Job rules](job-rules.md) | Make priorities and tenants tiers that no heuristic crosses | A job beside another tenant's burst ended at 56 s instead of 129 s |
| [Paths](paths.md) | Split traffic by estimated capacity, with rules for whole racks | Reacting to queues ended 30% later. A rule for each announced transfer took 652 s against 307 s |
| [Paths of fast flows](paths-of-fast-flows.md) | Choose a fast transfer's spine again when it starts | Simulated nights of few, fast flows end 5 to 6% sooner. Choosing by live bytes at the announcement gained nothing |
| [Derived assignments](derived-assignments.md) | Let a transfer's path follow from the plan, and drop rate caps | A round of planning on 2,400 hosts: from 71 ms to 14. One simulated night lost 12% |
| [The order of applications](order-of-applications.md) | Rank shuffles, and not yet applications | Found that no order tried gains over 2% on the warehouse night |
| [Delaying applications](delays-of-applications.md) | Do not make whole applications give way | 11% in the simulator was nothing, or a loss, at full size |
| [Steering real TCP](steering-real-tcp.md) | Choose the spine with a DSCP mark | A real Spark stage over weak uplinks: from 48.5 s to 26.6 s in the prototype |
| [Neutral marks](neutral-marks.md) | Use DSCP values that leave Linux's priority alone | No stall in 9 runs on a real kernel, against 4 of 7 for the old value with its priority set back |
| [Levelling the links](levelling-the-links.md) | Choose the paths of a few large transfers | A storm's busiest link: from 1.03 times the least possible to 1.01 |
| [Marks that end by themselves](expiring-marks.md) | Have Linux clear a mark that is not renewed | A paused or dead server's marks end within 200 ms |
| [A night is a set of jobs](a-night-is-a-set-of-jobs.md) | Forecast the jobs that recur, in their sources' states, by replaying earlier nights | It holds 94% of made-up nights' ends, against 93%, and guesses no renamed job. One number for each job lost the order's gain |
| [Steering every connection around a weak uplink](around-weak-uplinks.md) | Let Linux mark HDFS's and small fetches' connections | A night with a weak uplink took 201 s and not about 220 |
| [Spraying packets over the spines](spraying.md) | Not kept | It won once where uplinks bind, and lost under faults |
| [The critical chain first](chain-first.md) | Build no order of applications | An oracle at cores and disks gained nothing on the night, and 5% in one deep night. The chain alone needs 102 s |
| [What binds `sim-240`](what-binds-sim-240.md) | Change nothing | One disk has 389 s of work, and idles mostly before that is known. Hindsight gained 7 s of 472 |

## Seeing fetches coming

| Entry | Decision | What it gained |
|---|---|---|
| [Who announces](who-announces.md) | The map's host joins sizes with destinations | The controller holds totals, and no matrix of maps by partitions |
| [Watching Spark](watching-spark.md) | Find a file's application from registrations, logs and requests | Prediction with no change to Spark. The next three entries replace parts of it |
| [Split partitions](split-partitions.md) | Predict a skewed partition only between maps that were asked for | Precision on two real joins: from 0.27 to 1.00 |
| [Adaptive ranges](adaptive-ranges.md) | Infer adaptive execution's target size from other tasks' requests | Bytes predicted on real YARN, over four waves of tasks: from 4-10% to 60-71% |
| [Untrusted files](untrusted-files.md) | Give each disk its own threads, and bound what jobs' files can cost | Real fetches beside a hung disk: from 2.9 s to under 0.05 s |
| [Spark on YARN](spark-on-yarn.md) | Serve both frameworks from one agent | One gate for each disk |
| [Hadoop](hadoop.md) | Read a request for many maps into the cache before releasing it | A real sort: 58 s, against 71 s for reserving its disks and 151 s for Hadoop alone |
| [Reading the sources](reading-the-sources.md) | Check each belief about Spark, Hadoop and MicroRaft against their code | Found a wrong answer in fetches to disk |
| [Long-lived applications](long-lived-applications.md) | Let no table's dead entries displace living ones | A server stays helped after 300 other applications, or 130 departed executors |
| [Hive on Tez](tez.md) | Tell a task's partitions from the sizes in its log | All fetched bytes are scheduled |
| [Kubernetes](kubernetes.md) | Meet each hook in its pod's own volume | 48 to 50 s against 61 to 63, after a first loss |

## The hook, the proxy and its supervisor

| Entry | Decision | What it gained |
|---|---|---|
| [The hook](hook.md) | Delay requests inside Spark's server, and carry no byte | No retried fetch in 2,837 real jobs under 400 faults of the agent |
| [One session](one-session.md) | Keep one book of requests, with the hook and the proxy as its sources | A killed agent costs a real stage 2 s |
| [Hadoop's hook](hadoop-hook.md) | Hold each map's write, and trickle its header | Encrypted MapReduce is scheduled, and no fault of an agent fails a fetch |
| [A lighter agent](a-lighter-agent.md) | Restart from an archive of classes, and read no disk on the way | An agent is back in 1 to 2 s, where it took 3 to 5 |
| [Fewer wakings](fewer-wakings.md) | Put the hooks' pipes on the loop, gather logs, and hold nothing without cores | A fifth less processor time |
| [An agent at rest](an-agent-at-rest.md) | Give no lease to a hook that would hold nothing, and no thread to an idle disk | A quarter less processor time on flash, and under half with 36 idle disks |
| [Deleting the proxy](deleting-the-proxy.md) | Remove it, with the supervisor and drains | 16,000 lines and eleven known issues fewer |
| [No jar](no-jar.md) | Take completions from the service's log | 10.7 s on a spindle, where the hook takes 10.0 |
| [Shared connections](shared-connections.md) | Schedule each request on an executor's connection, and pin the demo's maps | Real Spark: from 24.7 s to 11.4 s, for both changes together |
| [Data path speed](data-path-speed.md) | Pool buffers, and turn the optimising compiler off | A real fetch's p99: from 4.2-5.1 ms to 0.8-1.0 ms |
| [Splicing](splicing.md) | Pass large blocks on inside the kernel | Real 8 MB blocks: from 2.50 to 3.32 GB/s |
| [A short path](short-path.md) | Let cached streams of small blocks go past the scheduler | A small fetch: from 32 to 11 µs of processor time |
| [Awkward clients](awkward-clients.md) | Bound memory in every mode, and refuse nothing on a guess | Crowds no longer kill an agent. Encrypted fetches had taken 20.2 s against 2.0 s direct |
| [One verdict on settings](one-verdict-on-settings.md) | Judge a supervised agent's settings in one place | One rule in place of a special case for each bug |
| [Supervising](supervising.md) | Load a replacement while a silent agent is still being judged | A hung agent is back in 1.2-1.5 s instead of 1.8-2.1 s |
| [Holding the ports](holding-the-ports.md) | The supervisor owns the listening sockets | Maps rerun in ten restarts under real Spark: from 16 to none |
| [Outliving the supervisor](outliving-the-supervisor.md) | The agent, its standby and systemd hold the ports too | Clients refused in 55 restarts under Spark at its defaults: from about 400 to none |
| [Back within two seconds](back-within-two-seconds.md) | Keep the next agent loaded where memory is plentiful | A killed agent with TLS is back in 0.2 s instead of 2.5 s |
| [Hadoop's proxy](hadoop-proxy.md) | Let nothing fail through the proxy that succeeds without it | A dead NodeManager no longer fails the job |
| [Short queries](tpch.md) | Rotate policies, and time fetch wait instead of queries | Found a failed fetch, and traced most of the loss to newly started agents |
| [The hook touches no block](hook-touches-no-block.md) | Let the agent learn what is cached by reading | A hung disk no longer stops a DataNode |
| [One answer at a time](one-answer-at-a-time.md) | Pace each connection by itself, and only if the server limits chunks | Released requests stay under that limit |
| [Looking up on arrival](looking-up-on-arrival.md) | Look a held block up when Spark would have | An outage gives the errors that it gives without the hook |
| [What the hook still waits for](what-the-hook-still-waits-for.md) | Take files, locks and long copies off the server's threads | A list of what is left |
| [Chunked signs of life](chunked-signs-of-life.md) | Do not chunk Hadoop's held replies | Java's parser could run a Tez task out of memory |
| [Fetches that can still fail](fetches-that-can-still-fail.md) | Bound what a disk is given, and leave four faults as they are | Why each stays, and the runs that did not show two others |

## The controller

| Entry | Decision | What it gained |
|---|---|---|
| [Raft library](raft-library.md) | MicroRaft, with a log of our own | A spread storm commits in 1.2-1.6 ms at the median, against 5.8 ms with Ratis |
| [Vote floor](vote-floor.md) | A restarted replica asks its peers before it votes | An old or empty disk loses no acknowledged transfer |
| [Knowing the cluster](knowing-the-cluster.md) | A directory records its cluster | A misconfigured replica, which had lost 1,040 transfers, can no longer lead |
| [Sessions and leases](sessions-and-leases.md) | Every fault ends the session, and a new one starts from nothing | One way to recover, and nothing stored on agents or switches |
| [Storm](storm.md) | Assign on the I/O threads, and acknowledge at the commit | A real storm's p99: from 100-490 ms to 29-70 ms |
| [Fewer packets](fewer-packets.md) | Renew leases with reports, and less often in large clusters | 10,000 agents on one machine had a p99 of 2,812 ms, and then [25 to 107 ms](earlier-figures/storm.md#latency) |
| [Relays](relays.md) | Carry each rack's connections over one, and pack transfers | Across machines, a p99 of 1,100-2,900 ms became 50-61 ms in undisturbed storms |
| [Timing from the reducer's start](true-storm-benchmark.md) | Play storms amid a night, and give news and plans an account each | Shows a real p99 of 6.4 s on 2,400 hosts, which the mend barely moves |
| [Roll call](roll-call.md) | Call a ledger complete only once its agents have confirmed it | A ledger that has gone back is reported, and is whole again in 2 to 4 s on real processes |
| [One release back](one-release-back.md) | Work beside one earlier release, and open the state of all | Three known issues fewer |
| [One feed](one-feed.md) | Say each piece of news once, let relays copy it, and let leases resume | The leader's work grows with racks and reducers, not with hosts times reducers |
| [A ledger of products](ledger-of-products.md) | Log map outputs and reducers, and not each pair | 50 million blocks in 1.3 GB |
| [A warm failover](warm-failover.md) | Inherit the last plan, and count the handover from the last confirmation | About 0.7 s, where it took 1.2 |
| [Cheaper leases](cheaper-leases.md) | Send requests for leases beside TLS, and keep a relay that is not at fault | A failover takes 0.4 s at 2,400 hosts, but longer than before with 50 million transfers |
| [A late planner](late-planner.md) | Shorten leases by its lateness | 200 ms at any size |
| [A reboot or a copy](reboot-or-copy.md) | Tell them apart by a farewell and the network cards | A rebooted host has its lease within seconds |
| [Giving back the roster](giving-back-the-roster.md) | Hosts return their signed copies after a lost log | They keep their numbers |
| [Playing 10,000 hosts on one machine](swarm.md) | Play most racks by a swarm, and check it with real clients | It loads the leader as real clients do. Real time at 10,000 hosts is not shown, and the leader's heap fills first |
| [One leader for 10,000 hosts](ten-thousand-hosts.md) | Rank on a thread of its own, shed work when behind, and let the heap grow | 5,000 hosts are served, and 7,500 in one run of three. At 10,000 leases lapse |
| [Nights of 500,000 applications](half-a-million-applications.md) | Keep runs encoded in shared pages, and survey only what has changed | Three such nights are stored, and `forecast` answers in 1 s |
| [The leader's limit](the-leaders-limit.md) | Take stalls out of snapshots and failovers, and compile without speculation | Failovers at 6,000 hosts take 0.3 to 0.4 s. The leader is no cheaper, and 10,000 hosts are still too many |
| [Starting three controllers on four cores](starting-controllers.md) | Start from an archive of classes, and still warm up first | Leases come after 3.9 to 4.5 s |
| [Keeping confirmed records](keeping-confirmed-records.md) | Refuse what does not fit the heap, and let no one clock age anything | A full store in 768 MB loses nothing and ends no controller, but leadership can move while it learns |

## Operating it

| Entry | Decision | What it gained |
|---|---|---|
| [Fleet](fleet.md) | Install beside the shuffle service, and let hosts keep their numbers | Adoption, growth and removal with no downtime |
| [Editing a site's scripts and settings](editing-a-sites-files.md) | Edit only our own lines, and run the script to see their effect | No option is lost, and removal gives back every byte. The hook's jar stays until it is asked for |
| [Changing certificates](changing-certificates.md) | Read certificates again while running | Renewal and revocation with no restart |
| [Saying only what was measured](saying-only-what-was-measured.md) | Explain jobs from agents' timings, and not from the plan | `explain` gave 17.9 s of waiting where real Spark counted 17.4 s |
| [Importing logs](importing-logs.md) | Identify a shuffle by the RDDs on both sides | Reused shuffles import correctly. 17,000 batches take 15 s instead of over 200 s |
| [Judging by the disks](judging-by-the-disks.md) | Base `verdict` on the block devices' counters | A cached shuffle is no longer blamed on disks |
| [What was saved](what-was-saved.md) | Count the seeks that busy disks were spared | A rough figure that needs no unmanaged night |
| [Joining](joining.md) | Make the token a certificate, and log the roster | Five commands, and no file that differs by host |
| [Secured YARN](secured-yarn.md) | Use SPNEGO from a keytab, and put tags in a job's name | Forecasts under Kerberos |
| [Long-lived jobs](long-lived-jobs.md) | Leave servers and streams out of the night | A forecast that was 92 hours late is on time |
| [What times cannot tell](what-times-cannot-tell.md) | Take a start that keeps to the clock for the clock's | Fewer false predecessors; some remain |
| [Trust without clocks](trust-without-clocks.md) | Number the voidings, and have hosts keep a signed list of shut-outs | Shut-outs outlast a lost log |
| [The forecast's range](forecast-range.md) | Allow for varying starts, retries, and late and new jobs | It holds 92% of made-up nights' ends, against 69% |
| [One rule for a part that is failing](failing-parts.md) | Judge fetches, loads and hooks by their outcomes, and tell the leader | A host that does nothing for its jobs is not shown as healthy |
| [Comparing measured nights](measured-nights.md) | Delete the estimate of the time saved, and show nights side by side | `night` states only what was measured |
| [What event logs cannot tell](what-logs-cannot-tell.md) | Say "Cannot tell" of short waits and of other shuffle services | `estimate` gives no confident opposite |
| [Why a night was late](why-a-night-was-late.md) | Alert on the expected end, and book each growth of lateness along the chain to its cause | Six planted causes were named on small real nights, and nothing on three healthy ones. A starved machine got uplinks blamed |
| [Taking the scheduler's DAG](taking-the-schedulers-dag.md) | Accept OpenLineage events, and a priority by command | Simulated first nights end 2 to 18% sooner |
| [Messy weeks](messy-weeks.md) | Judge the alerts on made-up nights whose truth is known | In 1,000 nights no alarm was missed, but 2.5% of the sound ones paged |
| [Times may refute events](times-refute-events.md) | Leave out a declared edge that most nights contradict | Seven uses of Airflow are no longer misread |

## The lab, and checking the promises

| Entry | Decision | What it gained |
|---|---|---|
| [Baseline](baseline.md) | Measure against commit 763686c | A fixed point of comparison |
| [Simulator](simulator.md) | Solve disks exactly and links lazily | Errors of about 3 ms a flow, at a speed that allows 45 million fetches |
| [Simulator's speed](simulator-speed.md) | Let the compiler inline less, and touch less memory | A night takes 17 to 60% less processor time, but about as long where cores are spare |
| [Simulating the framework](simulating-the-framework.md) | Share connections and charge timeouts, and play random nights | No policy can hold a fetch for minutes at no cost |
| [One mode](one-mode.md) | Simulate the scheduler that real hosts run, and delete the other | Showed that it took 870 s for a night of large blocks, which now takes 471 |
| [Whole hosts](whole-hosts.md) | Simulate scans, writes and the page cache | The warehouse night within 14%, but with under half of its seeks |
| [Auditing warm failover and joining](auditing-failover-and-joining.md) | Strike controllers, relays and joins under played shuffles, and agents under real jobs | No transfer lost and no fetch failed. It found three faults in the roster |
| [What faults cost](what-faults-cost.md) | Lose a host, or all of Foreflow, at a real night's peak | [The manual](../docs/performance/faults.md) has the figures |
| [Emulated fabric](emulated-fabric.md) | Let a late link catch up, and an idle one earn nothing | Links and disks keep their rates on a busy machine |
| [Tunnel](tunnel.md) | Prove a loss with a probe on the same route | A flow that waits 45 s sends no byte twice |
| [The lab on the hook](lab-on-the-hook.md) | Put the disk's model under the server, and read marks from its sockets | The lab's agents are a real host's. Found two faults of prediction |
| [Replay](replay.md) | Use Spark's own server and client | Found that rate caps were fragile: 181.5 s became 95.1 s on a crowded machine |
| [Replay against simulation](replay-against-simulation.md) | Leave no block's last bytes in a low class | A link-bound night on real processes: from 75.8 s to 68.2 s, where the simulator gives 69.3 s |
| [Leaving nothing behind](leaving-nothing-behind.md) | A janitor finds a run's processes by their environment | Nothing survives even `kill -9` of the launcher |
| [Injecting faults](injecting-faults.md) | Cut links silently, without root | Found a late fallback, and a file that a power loss emptied |
| [Checking histories](checking-histories.md) | Judge runs by records, sharing no logic with the nodes | A history without evidence fails |
| [Quicker storms and failovers](quicker-storms-and-failovers.md) | Keep four reports in flight, keep busy shards reading, and keep the heap from growing | A typical storm's p99 across machines went from 58 to 40 ms, and 10,000 hosts on one from seconds to tens of ms. BoringSSL gained nothing |
| [Protocol simulation](protocol-simulation.md) | Run the production protocols on one seeded clock | Found five faults, among them a term with two leaders |
| [Auditing the promises](auditing-the-promises.md) | List the promises afresh, and write a second checker | Found holds with no limit |
| [A third audit](a-third-audit.md) | Check the shipped set-up in front of real Spark, from outside | Found that a supervisor's restart could fail a job |
| [A fourth audit](a-fourth-audit.md) | Check Spark's defaults, scarce memory and MapReduce from outside | Found no broken promise, and two claims about time that busy machines miss |
| [Auditing the hook](auditing-the-hook.md) | Strike hooked Spark while requests are held, and judge what clients got | Found that a removed directory left a host unmanaged |
| [Auditing three hooks and the feed](auditing-three-hooks.md) | Strike real Spark, MapReduce, HDFS, relays and controllers | No failed fetch in 780 faults of agents. Found steering 343 ms after an unanswered announcement |
| [A second reading of the tests](second-reading-of-tests.md) | Have changed tests judged by someone who did not change them | A verdict on each |
| [The warehouse night](warehouse-night.md) | Race on a night whose tables share the shuffles' disks, against a rival whose settings were searched | Shows that such a night gains little yet |
| [The tests' time](test-suite-time.md) | Build two modules at a time | From 15:43 to 13:23 on two cores, with more tests |
| [Testing side by side](parallel-ci.md) | Package once, and run a Maven for each module | CI: from 34 minutes to 6 |
| [Closing the round](closing-the-round.md) | Time two new nights against both fixed commits, and run the failing inputs again | The first took 51.0 s at 763686c, 38.5 s at 32c34be and 38.6 s at 709e8d60. The second took 74.7 s, 42.6 s, and 37.3 to 42.9 s at f919ef27. The old commits' clients share no connections. Found a command that gave up on a busy leader |
| [Earlier figures](earlier-figures/README.md) | | The manual's measurements up to commit 32c34be |
| [The closing check](closing-check.md) | Strike every kind of node under load, with a new judge | Found that a power cut could lose acknowledged transfers |
| [Twins](twins.md) | Play the same faults on real servers with and without the hook | Found that a failed read-ahead slowed later reads |
| [The scheduler's loosened tests](loosened-scheduler-tests.md) | Try their earlier limits again | One of five is restored |
| [Weakened promises and tests](weakened-promises-and-tests.md) | Restore each, or show that it fails | A line for each |
| [Old kinds in new code](old-kinds-in-new-code.md) | Ask of each kind of old bug whether the new parts can have it | Found two faults in reading saved files |
| [The promises of fallback](promises-of-fallback.md) | Hold every packet to 200 ms and its epoch again | Restored, but for a clock that stops |
| [Passing faults](passing-faults.md) | Give each kind of node each fault that passes | All 63 were over within a minute |
| [Testing after 0.4.0](testing-after-0.4.0.md) | Test afresh, and give each fix to a model that did not write it | The finds, the changed tests and promises, and the leads |
| [Testing after 0.3.0](testing-after-0.3.0.md) | Try the untried parts on real processes, and then the fixes | The finds, the leads and what was not reached |
| [The rival at a site](site-rival.md) | Give every contender speculation, HDFS's slow-disk exclusion and short timeouts, and add push-based shuffle | With a slow disk the rival took 207 s and not 252, in one run each |
| [A site's night](site-night.md) | Race on racks, several disks a host, three replicas, Linux routers and timed faults | Release 0.3.1 gains 1.23 times on `healthy` and 1.34 on `slow-disk`, on a real kernel |
| [Where the site's night spends its time](where-the-site-night-goes.md) | Measure each stage, and each thread's processor time | Not in the tail. Without steering a slow disk sets the pace. Otherwise the cores and disks do, and then a chain of waits |
| [The site's night on 32 hosts](thirty-two-hosts.md) | Race on separate machines, joined by one switch | The gain grows to about 1.4 as blocks shrink, and was 1.4 to 1.8 with one slow disk in 96 |
| [Reading the tests that changed after 0.3.1](reading-the-changed-tests.md) | Judge each changed test, and the simulator's new cache | Two expected failures are back. The new cache follows Linux, but helps only Foreflow |
| [The tests that changed with the one reader and steering](tests-after-one-reader.md) | Have each changed test judged by a model that did not change it | One weakened test hid a stall, which is mended. Four losses are now expected failures |
| [Faults under steering](faults-under-steering.md) | Run real Spark and HDFS under faults, beside twins with no Foreflow | Every answer was right, and advice ended within 181 ms. The rule on free space herded files, and an agent cannot be restarted while a disk hangs |
| [Faults around uplinks](faults-around-uplinks.md) | Run 14 nights under faults beside 8 twins, and read the changed tests | Every answer was right, and marks ended within 122 ms. The rule on free space overfilled disks of mixed sizes, which is mended |
| [Faults after 0.3.1](faults-after-0.3.1.md) | Run the safe drops, the disks' measure and both cores under faults, with an upgrade and the way back | No wrong answer or failed job. A mark could be renewed late, and the lab dated one too early |
| [The closing check of 0.4.0 under faults](closing-check-under-faults.md) | Record what MapReduce, Spark and HDFS clients get while each part fails, beside twins with no Foreflow | No job failed, no answer was wrong and no byte was lost. On starved cores, a lost leader's order once outlasted its 200 ms |
| [The closing check of the release](closing-check-of-the-release.md) | Play the known cases, run the long suites, and upgrade from 0.3.1 and back under running jobs | The upgrade lost nothing. A disk that falls to 100 kB/s, and rare holds of over a minute, stay open |
| [The final races](final-races.md) | Race 0.4.0 against tuned Spark on fresh seeds | 1.25 times on `healthy`, 1.55 on `slow-disk`, and 1.27 and 1.36 in two pairs of `bad-night`. Steering around disks won two pairs, by 3% and 37% |
| [One definition of a job's runs, and alarms from facts](alarms-from-facts.md) | Place each run once for every command, and read failures from those places | On made-up nights, 1 sound night of 162 paged and not 55, and no failure was missed. The code grew |
