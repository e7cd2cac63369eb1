# Auditing three hooks and the feed

The proxy had gone, the hook had moved into Hadoop's ShuffleHandler and the DataNode, and agents had begun to share one feed and to resume their leases. A tester who wrote none of that
struck real jobs and real controllers, and judged the record. [The rig](../experiments/three-hooks-audit) has two hosts, four slow disks and three controllers. Other work kept its machine at loads of 20 to 200 on 32 cores.

No fault of an agent, a relay or a controller failed a fetch, undid a map or changed an answer. The lab's own scenarios showed two faults in the new protocol, and both are mended.
**Under Spark, the 200 ms for held requests usually holds only by its exception** for a thread that waits for a disk.

## The promises

They come from the brief and from the pages on [guarantees](../docs/guarantees.md), [the hook](../docs/hook.md), [Hadoop](../docs/internals/hadoop.md), [tables](../docs/tables.md), [the agent](../docs/internals/agent.md),
[the log](../docs/no-jar.md), [the protocol](../docs/internals/protocol.md) and [relays](../docs/internals/relays.md). The figures are from the runs that passed, and from the first. [The rest](#not-judged) were not judged.

| Promise | Evidence | Result |
|---|---|---|
| No death, pause or absence of an agent fails or repeats a fetch or a read of a table | Executors' and containers' logs, Hadoop's counters, and raw clients with no retries | None did |
| No map runs again | Spark's task ends. Hadoop's counters, and its masters' logs | None did. Hadoop, as it does by default, speculated on about one map in each job |
| Every answer is right, however flows move | Each key's count of lines and sum of CRCs, against Python's. Each raw block's CRC | All were |
| Held requests go within 200 ms of a kill or a pause, unless their thread waits for a disk | A witness on each side of the hook | Spark 144 ms, Hadoop 144 ms, the DataNode 152 ms |
| A DataNode's read waits 4 s at most, and every other hold ends | The same | 4.0 s, and 26 s |
| Marks come off within 200 ms of an agent's loss | Packets on the wire | 143 ms |
| Steering ends within 200 ms of the loss of a leader or a relay, or of a cut | The agents' histories, and the wire | 164 ms |
| An acknowledged transfer survives while only a minority of disks are old or empty | Each new leader's ledger against the acknowledgements | None was lacking |
| When all disks go back, the loss is reported, and the ledger is not `complete` too soon | The controllers' status | Kept, in six losses |
| Epochs only rise, and nobody follows a deposed leader | The nodes' histories | Kept, but see [the paused agent](#the-runs-that-failed) |
| Placement resumes within 1 s of a leader's loss | The same. Only measured | 559 ms to a new leader here. In the lab, gaps reached 1.9 s, and 1.6 s at the last commit. Their cause was not sought |
| No fetch waits 5 s at an idle disk | The kernel's counters, under raw clients | 2.5 s |
| Afterwards every hook is connected, and nothing is held | The agents' status, and the witnesses | Kept |

## The runs

Jobs kept their default retries, timeouts, slow start and speculation. The rig set their counts of tasks and HDFS's blocks, and kept dropping their files from the page cache.
A fault is **amid holds** if a witness had seen a request held for 20 ms, not counting stalls.

| Run | Commit | Load | Kills, pauses and stops of agents | Amid holds | Other faults | Verdict |
|---|---|---|---|---|---|---|
| 1 | f785f10f | Spark | 200 | 199 | | Failed, by finding 1 alone |
| 2 | 503cce29 | Spark, TLS | 150 | 149 | 28 of controllers | Failed |
| 3 | b258e1ab | As 2 | 150 | 150 | 28 | Passed |
| 4 | 503cce29 | MapReduce | 120 | 120 | | Passed |
| 5 | 503cce29 | MapReduce, TLS | 120 | 117 | | Passed |
| 6 | 503cce29 | Spark's scans | 80 | 79, in the DataNode | | Passed |
| 7 | 503cce29 | Raw clients | 26 | 26 | 101 of controllers and relays, and cuts of agents | Failed |
| 8 | b258e1ab | As 7 | 25 | 25 | 101 | Passed |
| 9, 10 | b258e1ab | Raw clients | 13 each | 13 | 49, with deletions, hung disks, paused servers, and all controllers rewound | Failed |
| 11 | 02d4c6f0 | As 9 | 13 | 13 | 49 | Passed |
| 12 | c9e26aef | Spark, TLS | 60 | 60 | | Passed |
| 13 | c9e26aef | MapReduce | 50 | 50 | | Passed |
| 14 | c9e26aef | Raw clients | 11 | 11 | 41, of run 7's kinds | Passed |

MapReduce's agents had 32 MB of `scheduler.memory`. With the default they held so little that a trial found only seven chances to strike in about three minutes.
Six short trials of MapReduce and one of Spark shaped the load, and are not counted.

| Scenario, with `check` | 21e32dc8 | b258e1ab | c9e26aef |
|---|---|---|---|
| `faults` | Failed: finding 1 | Passed | Passed |
| `relay-faults` | Failed: findings 1 and 4 | Passed | Passed |
| `spark-faults` | Failed: finding 1 | Failed: finding 2 | Passed |
| `hadoop-faults` | Passed | Not run | Passed |

## What it found

1. **A restored lease's first marks were recorded before the frame that allowed them**, so `check` failed three of the four scenarios. In 25 of 26 cases the frame's line came within 0.4 ms. 08ec7f4b mended the record.
2. **An agent steered 343 ms after an announcement that had no answer.** It timed the wait from the end of its loop's turn, which was long, and so restored its lease. 6f1ceff7 times it from the call.
3. **Spark's held requests often take seconds to reach its handler.** In 131 of the first run's 177 kills and pauses one took over 200 ms, and the longest 5.5 s. The hook begins in time, but Spark sends each block on the
   connection's thread, from a disk of 10 MB/s, before it takes the next. The manual allows that. The witness shows only that the thread was busy, and not with what. Under Hadoop it happened once, at 225 ms.
4. **One marked packet left 205 ms after an unanswered announcement**, at a load of about 115. The agent's loop was silent for 100 ms then, but the witness of stalls saw none, so the machine is not shown to be the cause.
   A renewal gives the hook a duration, which starts when it is read, so a late reading lengthens the lease. That is a guess, and it is not mended.
5. **The lab's checker had begun to excuse any late mark** when no fault overlapped it, with no measurement of a stall. a4911a75 ends that allowance at 1 s, which is still wider than the promise. No run here used it.

## The runs that failed

Each was played again only after a change to the rig, with the same options and seed, at the commit in the table. The failed records lack what the changes record, so they stay failed.

| Run | What the judge said | Cause | Change |
|---|---|---|---|
| 2, 7 | 14 holds outlasted a pause's 200 ms | The witness gave only a thread's last free moment before the release. A thread that was busy until the agent had woken then seemed free all along. In 13, the record shows the server passing other requests from a thread that had stopped ticking | The witness records every late tick, and the judge takes the last free moment within the fault |
| 2 | An agent accepted a frame 2 s after a later election | It was paused between reading the clock and writing the line. Its lease ended 2 ms later, and it steered nothing | None |
| 7, 9 | Cut-off agents steered for seconds | The cut left the neighbour's relay in reach, so they rightly got leases | The cut covers relays. The first change missed the long cuts |
| 10 | 133 blocks failed beside a deletion | Spark's log shows the missing file, but Netty had wrapped the exception, and the witness missed it | It unwraps that exception |
| 10 | A hold outlasted a pause | The raw server's witness gave ticks and holds different numbers for their thread | One number |

The first trials changed two more things. Two marked packets from clients' ports seemed to outlive an agent. A client's kernel echoes the mark when it resets a connection, so such resets are now recorded apart.
And `hooks` in the status leaves DataNodes out, so the judge counts servers too. [A second reading](second-reading-of-tests.md#the-audits-judge) checked these changes.

## That the judge can fail

Resetting the shuffle's connections failed it under both frameworks. It noticed seven violations planted in run 3.

Stalls were defined before the first run: a thread in each server that wakes over 10 ms late, or as long a wait of the hook's timer for a core. The judge subtracts them from a hold, but no pass needed that, and the figures above include them.

The three excuses that [the last audit](auditing-the-hook.md#a-second-reading) had left too wide were narrowed first, and each then caught a case planted in run 11.

| Excuse | Now only |
|---|---|
| A wait at an idle disk | While no request for that disk is held |
| A failure beside a deletion | For a closed or reset connection, a file that the rig deleted, and a fetch that began before the next connection |
| A paused server's marks | On that server's port |

## Not judged

- Spark 3.5, `YarnShuffleService`, executors with no service, push-based shuffle, and the way with no jar.
- Hadoop before 3.5 and so Netty 3, keep-alive, limits on connections, and Tez. Short-circuit reads and secure HDFS.
- Attaching, upgrades, users other than root, who may pose as the agent, the hook's memory budget and own errors, and unknown versions.
- The limits of 100 s and 170 s on holds, the signs of life, and slow readers.
- The 200 ms after an agent is asked to stop, and that a restarted agent repeats no work.
- Relays that alter or delay frames, the times in which agents change relays, five controllers, and a machine's memory going back. Switches, and a leader's slow, full or torn disk, met only the lab's own checker.
- The causes of cancellations, and anything about speed, memory or scale.
- Durability, epochs and most of the fallback rest on the nodes' own histories, which no client can see.
