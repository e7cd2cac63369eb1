# The leader's limit

## The problem, and the result

The aim is 10,000 hosts, with a reducer placed in 25 ms at the 99th percentile, no lapse, and a failover within 1 s. **It was missed.** All three figures held in three runs of three at 2,400 hosts, and in one of three at 4,000.
Some stalls were taken out and failovers are shorter as a rule, but the leader takes as many cores as before. [The manual](../docs/performance/storm.md) has the runs.

## The questions for other machines

Each but the last was written down before its machines were borrowed. Together they took about 70 core-hours.

1. On an idle machine of 32 cores, where does a leader of 10,000 hosts spend its time, and what makes the run not valid?
2. With the load generator on machines of its own, is the run valid, and what does the leader then achieve? The smallest rig is three controllers and eight load machines, of 8 cores each.
3. How much of the cost is Java 17's collector, which marks the whole heap each time? The same run on one machine, on Java 25.
4. What are the leader and the load generator doing in the tenths of a second in which leases lapse? The same run, with a profile that keeps its times.
5. With a cheaper leader and load generator, is the run on one machine valid, and what is left of a failover?
6. At 7,500 hosts, which leaves the machine some room, what still ends leases?
7. How much of the shards' time is waking and packets? One run in which those settings take turns, a second each.
8. Do leases lapse at a night's start and after a failover because compiled code is thrown away? And which thread holds all others up while earlier nights are stored?
9. At 6,000 hosts, does forbidding the compiler's speculation end those lapses? Three runs each way, in turn.
10. Are the leader loop's stops of 65 ms fresh pages of 32 MB? Runs with earlier nights, with such pages made beforehand, at 6,000 and 7,500 hosts.
11. What does each small change gain, by its own part of the profile? Six machines of 8 cores play 2,400 hosts, old and new in turn. And is the new leader light enough for 8 cores behind a tunnel, at 10,000 and 5,000 hosts?
12. The final runs, on fresh seeds: which is the largest size that keeps all three figures, and how does the old build do beside it?
13. Does a heap that is whole from the start end the lapses before the night?

## Where the time goes

In cores, at 10,000 hosts in storms, on one machine of 32 vCPUs. The first run had a profiler and three earlier nights, and the others had neither, so the collector's figures cannot be compared. Each end is another machine.
The limit was reckoned, not measured: 250 ns for a stamp or nonce, 5 µs for a socket call, 3 µs for a record of TLS, and 100 ns for a block.

| Thread | Limit | Before | After, three runs | What it does |
|---|---|---|---|---|
| Shards | 1.05 | 3.66 | 3.83, 3.69, 3.95 | A million stamps 1.15, TLS and parsing 0.9, sockets and waking 0.65, nonces 0.3 |
| Collector | 0 | 1.40 | 1.03, 0.86, 0.80 | 1.4 GB of garbage a second, of which the shards make 0.9. No place makes a seventh |
| Planning | 0.08 | 0.51 | 0.54, 0.51, 0.54 | Endings, announcements and bindings, mostly in cache misses |
| Ledger | 0.07 | 0.40 | 0.41, 0.42, 0.42 | Endings and unpacking, about equally |
| Ordering | 0.12 | 0.32 | 0.35, 0.34, 0.34 | Demand, and rounds |
| Leader loop | 0 | 0.24 | 0.23, 0.24, 0.27 | |
| Live page | 0 | 0.22 | 0.26, 0.23, 0.24 | |
| The log, jobs and compilers | 0 | 0.70 | 0.69, 0.60, 0.65 | |
| **The leader** | **1.3** | **7.45** | **7.34, 6.89, 7.21** | |
| Its threads that waited for a core | 0 | 4.88 | 4.65, 4.05, 2.80 | |
| Two followers | | 3.95 | 3.13, 2.93, 2.91 | |
| The load generator | | 16.23 | 15.79, 15.22, 14.81 | The product's receiver, 10,000 times |
| A reducer, p50 / p99 in ms | 0.4 | 47 / 601 | 74 / 1,452, 46 / 1,418, 24 / 262 | None of these runs was valid |

## Valid runs of 10,000 hosts

| Rig | Load | Result |
|---|---|---|
| Eleven machines of 8 vCPUs, old build | The whole | **The leader collapsed** in the first storm, with the generator on time until then. There were eight elections |
| One machine, a build in between, with its settings changing each second | The night, and one storm spread over 72 s | A reducer took 15 / 38 ms, on 5.75 cores. There were 9,021 lapses, all but about 50 in the night's first two seconds |

The first is no measure of a leader with 16 cores. Its machines were joined by a tunnel, and with no storm the leader's was 5.5 to 6 cores busy, of which the leader took about 3.
A later build kept office there through all eight storms, with a reducer's p99 at 6 s, but that run was not valid and had no earlier nights. At 5,000 hosts a valid run gave 24 / 193 ms, and 13,066 lapses.

## What each change gained

The old build is 0a96558b. Where a change was not measured by itself three times, the table says so.

| Change | By itself |
|---|---|
| No speculation in compiled code, in controllers and the generator together | At 6,000 hosts, in three pairs: failovers of 368, 427 and 305 ms against 514, 525 and 404, with 223, 5,094 and 21 second lapses against 426, 8,749 and 143. The leader's cores were within 6% either way. [At 2,400 hosts it had gained less](bugs/storm-generator-stalls.md). A start takes no longer |
| An agent reports to a new leader in its own turn, and not at once | At 2,000 hosts, in three pairs, the page's thread peaked at 184, 170 and 188 ms a second after a failover, against 375, 275 and 494. From 480 hosts, the page and `explain` now take up to 10 s to be whole |
| Timers of a crowded loop gather with its messages | In 11 s of each, in turn: the generator took 9.5 cores against 10.2, and the shards waited for 0.16 against 0.57. That form also held back timers that were due. Timers can now be 1 ms late |
| The planner follows about 7 million live blocks of a small cluster, and a sample beyond | [Less memory](bugs/ended-shuffle-passes-a-gigabyte.md) |
| A snapshot is copied on the ledger's thread | [Commits no longer wait for it](bugs/snapshot-holds-up-commits.md). Not timed alone |
| Joiners' books are read with no catching up between them | Before, one turn of the ledger's thread took 788 ms after a failover at 10,000 hosts. Afterwards the longest was 73, at 7,500. Not timed alone |
| Inherited transfers are brought up to date in spare time | That was [a quarter to a third](ten-thousand-hosts.md#what-else-was-tried) of the work that a new leader's leases wait for. Not timed alone |
| The swarm's racks probe the followers together | A follower's shards took 0.11, 0.13 and 0.14 cores against 0.20, 0.24 and 0.24, at 2,000 hosts |
| The swarm prepares storms with less garbage, and has a third more heap | Preparing took 0.047, 0.040 and 0.040 cores against 0.074, 0.056 and 0.049. The heap was not timed alone |

All together, at 5,000 hosts, new and old in turn on seeds 31 to 33. The hypervisor withheld 18 to 40% of the time from five of these six runs, and only the old build's second was valid.

| | New | Old |
|---|---|---|
| Failover, ms | 734, 448, 351 | 1,505, 370, 1,282 |
| Lapses after it, beyond one for each node | 833, 1,917, 0 | 14,565, 19, 10,569 |
| Lapses before it | 167, 736, 6,121 | 2,438, 0, 3,524 |
| A reducer's p99, ms | 71, 110, 227 | 227, 20, 155 |
| The leader's cores | 5.9, 4.9, 4.9 | 5.6, 4.9, 4.6 |

So reducers' times did not measurably improve, and the leader may take 5% more.

## What lost

| Option | Result |
|---|---|
| [Fewer cache misses](../experiments/the-leaders-limit/README.md) in beats, seals, leases and bindings | At 2,000 hosts, beats took 0.18, 0.24 and 0.30 cores against 0.18, 0.20 and 0.25. Checking a lease took a quarter as long, but the whole path of a frame did not change. One run at 10,000 had shards at 3.44 against 3.66, which is within what runs differ by |
| Packets of a trunk 10 ms apart, not 5 | Shards took 3.30 cores against 3.48, where seconds differ by 0.4. It costs every lease 5 ms of its margin |
| Shards that gather for 2.5 or 5 ms, not 1 | 3.14 and 2.94 cores against 3.30, but twice as much news took over 20 ms |
| Java 25, whose collector has generations | The collector took 0.65 cores and the leader 6.8, with as many lapses. One run |
| Ballast in pieces of 256 MB, or an eighth more in pieces of 1 MB | [Stops for fresh memory](ten-thousand-hosts.md#fresh-memory-stops-every-thread) still came: 155 ms with the first, and 290 ms in one run of two with the second |

**A heap that is whole from the start does end those stops.** At 4,000 hosts with `-Xms8g -Xmx8g`, no lease lapsed while earlier nights were stored, in two runs, against 27,868 and 8,208 on the same seeds and machine.
It is advice in [the manual](../docs/sizing.md#a-controllers-host) and not the default, since Java needs the size before the controller knows its hosts.

## What is in the way

- **No machine that we could borrow fits the test.** One of 32 vCPUs is 25 to 28 busy, and bursts then queue. Its threads waited for cores while a quarter were idle, and the hypervisor withheld up to 40%. Separate machines had at most 8 vCPUs, less the tunnel's.
- **The cost is flat, and much of it does not fall with the hosts.** Shards take 1.35 cores at 2,400 hosts, 2.0 at 4,000 and 3.8 at 10,000. No call has a tenth. Only fewer stamps would change that, which needs news that all hosts can check with one signature, and so a new protocol.
- **A plan and a wave each take the 25 ms.** With no storm at 10,000 hosts, news took up to 30 ms just after each plan of 43 kB, which comes every 2 s, and up to 44 during a wave of large reducers. The generator was up to 19 ms late at those times.
- **A new leader's first second** still has its planner 50 to 115 ms late, and its leader loop stopping for up to 66 ms, whose cause was not found.
- **Ending 8 to 17 million transfers within a second** makes the planner 100 to 280 ms late, which ends most leases. The benchmark does that as it closes a night, after it has counted lapses.

## Wrong guesses

- **That the collector was the cause.** Halving it changed nothing.
- **That a stamp's cost was its dozen objects.** With fewer, the misses moved to the next line that was read.
- **That deleting shuffles took a controller past 1 GB.** It was at 983 MB before the first deletion.
