# One leader for 10,000 hosts

## The problem

At 5,000 hosts a leader's heap filled, and at 10,000 no agent kept a lease. [The profiles](swarm.md#what-the-leader-must-lose) ranked the causes. A shared machine cannot play that size in real time, so these were asked of an idle one of 32 cores:

| Question | Answer |
|---|---|
| With a larger heap, and shuffles ranked on a thread of their own, does a leader keep 10,000 leases? | **No, not on one machine with its load.** It keeps office through 21 storms on 5.3 cores, but there were 575,000 lapses |
| How long does a failover with 50 million live transfers take? | Nine tenths of the hosts had a session after 0.8 s, and the last after 2.9. Nothing was lost, and there was one election |
| Does twice the load move leadership? | Not at 5,000 hosts. It was not tried at 10,000 |
| Now that a silent ordering thread ends leases, are 2,400 and 5,000 hosts served as before? What is the largest size with a valid run, and what limits it? | They are. 5,000 is valid in three runs of four, and 7,500 in one of three. [The load generator was the limit](#the-load-generators-own-lapses), and beyond that the machine is |

[The manual](../docs/performance/storm.md) has the latest runs. The figures below are of commit f3a12ef0, up to the load generator's own lapses.

## Where the time goes

In ms, from [marks on a sample of messages](../experiments/ten-thousand-hosts), in one run of each size. Each cell has the mean of the middle fifth, and then that of the slowest 1%. At 2,400 hosts that is only 4 of 328 reducers.

The limit is the work alone, with no waiting: 0.1 ms for a hop, 1 ms for a synced write at a majority, and 250 ns for each of 10,000 stamps on 12 threads. It was reckoned, not measured.

| A reducer | Limit | 2,400 hosts | 10,000 hosts | It waits for |
|---|---|---|---|---|
| The load generator sends it | 0 | 0.1 / 1.2 | 2.5 / 654 | The generator's thread |
| To the shard | 0.1 | 0.7 / 1.0 | 6.7 / 1,519 | That thread, and the shard's next look |
| To the leader loop | 0 | 1.3 / 2.3 | 2.0 / 2.3 | The loop's next cycle |
| To the last shard's beat | 0 | 5.4 / 8.7 | 10.1 / 48 | The gap of 10 ms between beats, and a core |
| Stamps | 0.2 | 0.4 / 0.5 | 3.4 / 4.0 | Computing, and a core |
| To the last rack | 0.1 | 1.2 / 6.1 | 16 / 784 | The slowest of the generator's 20 threads |
| **All, at p50 / p90 / p99** | **0.4** | **9 / 13 / 19** | **40 / 723 / 2,020** | |

| A storm's report, once it is sent | Limit | 2,400 hosts | 10,000 hosts | It waits for |
|---|---|---|---|---|
| To the shard | 0.1 | 3.4 / 4.8 | 9.7 / 540 | The trunk's gap of 5 ms, and the generator's thread |
| To the leader loop | 0 | 1.4 / 2.4 | 2.2 / 11 | The loop's next cycle |
| The commit | 1.2 | 2.7 / 4.5 | 5.0 / 23 | Disks, and six threads in turn |
| The beat, and back | 0.3 | 4.5 / 11.1 | 15 / 883 | The gap between beats, and the generator's thread |
| **All, at p50 / p90 / p99** | **1.6** | **12 / 17 / 21** | **31 / 98 / 1,109** | |

| A failover, for half / nine tenths / all of the nodes | 2,400 hosts | 5,000 | 10,000 |
|---|---|---|---|
| A leader is elected. The limit is the 162 ms in which old leases end | 208 | 141 | 225 |
| It has made its planner, and says that it leads | 229 | 169 | 287 |
| A node has its keys | 257 / 261 / 278 | 222 / 244 / 250 | 457 / 513 / 2,584 |
| Its session has begun | 301 / 330 / 344 | 278 / 372 / 492 | 672 / 814 / 2,873 |

So at 2,400 hosts a message mostly waits for gaps that were chosen to save packets and stamps, and is 8 to 20 times above its limit. At 10,000, the stages that lie wholly within the leader take 16 ms for a typical reducer and 54 for the slowest. The rest of the tail is in stages that the generator shares.

The leader's 5.3 cores are four times the 1.3 that the work should need: shards 2.7, the collector 0.8, planning 0.4, ordering 0.3, the ledger 0.3, and the leader loop and the page 0.15 each.
Of the shards' time, beats take 37%, TLS with what follows it 23%, and calls that write or read sockets 19%.

## What each change gained

Most runs had several changes, on machines of different speeds. Where a change was not measured alone, the table says so.

| Change | By itself |
|---|---|
| The heap grows to 16 GB, not 4 | No stall for memory. The collector took 0.8 to 1.0 cores at 10,000 hosts, where it had taken 3.1 |
| Demand and ranking have a thread of their own | A round takes 30 ms at 2,400 hosts, 70 to 200 at 5,000 and 110 to 750 at 10,000. Any over 150 could end all leases |
| News of a reducer leaves a relay at once | 0.7 ms to the shard, where a report, which still waits, takes 3.4. The most gained is 5 |
| Snapshots are packed straight from the ledger's pages | 33 ns and 18 bytes of garbage for a transfer, where it was 70 and 170. The bytes written are as many |
| Ballast is taken only when the cluster grows | See the second lapse, below |
| A wave's blocks are bound in spare time, and fewer are followed when the planner is behind | In the first minute at 10,000 hosts the planner was never a whole lease late, where it had been in each of three storms. The two were not separated |
| A new leader follows at most 5 million inherited transfers, and reads no other page | A tenth of the work at 50 million. Not timed alone |
| A planner that is late while it takes 30,000 messages a second keeps office | No handover in 21 storms, where the first run had one in its third. Not separated from the above |
| The page keeps 200 parts for each host, adds up without names, and reuses a wide shuffle's sum for half a report's period | Its thread takes 0.15 cores, against 0.19, and no longer closes shuffles that are running. Not timed with a reader |
| The warm-up sends disks, waits and reports | Not measured. After a failover the optimising compiler had used 2 processor seconds |
| The swarm binds a wave's blocks between looks at its sockets | It still took 13 cores. Lapses in the lead-in fell from 49,000 and 65,000 to 23,000, on another machine |

### Ranking on another thread

The other ways were slices of racks on workers, which leave 130 ms of a heavy round on one thread, and a round that can be interrupted, which needs a place to resume in every loop. The two halves of the planner share only each reducer's sum of bytes, which is copied once a round.

**A long ranking ends no lease, and a stuck one ends them within 200 ms.** A round of over 150 ms [used to end leases](bugs/long-round-keeps-leases.md), because reports waited behind it. They no longer do, so a ranking has 2 s, for which a plan stands in any case.
Meanwhile its thread must give a sign of life every 150 ms, which it does for each shuffle of each pass.

That demand was dropped for a while, because a first round ran cold code that gave no sign, and ended every lease twice in one run. A stuck ranking then kept its leases for 2.2 s, which broke the promise of 200 ms.
Before it was brought back, the silences were timed for 10,000 hosts of 12 disks, in processor time, after a small warm-up and on a crowded machine. Each figure is of one run.

| Work | A first round, ms | Its longest silence | Where |
|---|---|---|---|
| 8,000 shuffles on 200 hosts each | 977 | 78 | Each shuffle's prospects |
| One shuffle with 320,000 reducers | 304 | 77 | A pass over one shuffle's reducers |
| 100,000 small shuffles | 809 | 135 | Picking the largest. That now gives signs too |

By the wall clock, with no warm-up and two runnable threads for each core, silences reached 408 ms. So a leader that is short of cores can end leases by this thread, as by its planning thread. [Large storms showed one other way](#the-ordering-threads-silence).
The thread's processor time would be a sign that needs no call in any loop, but an endless loop would give it too.

The simulation runs both halves on one thread. With a thread for each, every safety check passed too, and three tests of timing did not. Two allow a second for agents to find restarted controllers, which their probes only just meet.
The third showed that a log which waits for syncs of 400 ms could count as stalled. It is now excused from 250.

## The second lapse

Three causes were found, and at 2,400 hosts there is no second lapse any more.

1. A new leader's live data grows, so about a second later it took ballast to grow its heap. That filled all free memory, and set off four collections in 0.7 s. The lapses came at that moment.
2. Its first round ran cold code, on the thread that leases depend on.
3. While it read inherited transfers, every new report was also copied into their tables, which took 28% of the planning thread.

At 5,000 hosts about 3,900 nodes still lapsed again, while the planning thread was late.

## The load generator's own lapses

[A patch](../experiments/ten-thousand-hosts) logged, twice a second, the lapses beside the lateness of each of the leader's threads and of the generator's, and could take a late thread's stack.
At 5,000 hosts most lapses came while the leader was on time. Runs took turns only in part, on two machines, the first of which had 3 to about 30% of its time withheld.

| Cause | Change | Before | After |
|---|---|---|---|
| An idle-priority loop on each core, to keep it awake. Threads then queued for cores while half were idle | No loops | The leader waited for 3.4 cores. A reducer's p99 was 174 ms | 0.8 cores, and 28 ms. One run each |
| Twenty threads parsed a plan at one instant, once for each rack, in code that still counted its branches. We infer that they fought over the counters | Parse it before the night | 8,414 and 16,105 lapses in the first 10 s | 3,607 and 8,938. Dropped |
| The same | Racks share what is parsed | | 1,124, 252, 115 and 2,868 |
| The same | And large excerpts take turns | | None in four runs |
| At the night's end each thread went through all its reducers at once, 1.5 s after the kill | It keeps up as the night goes. Storms' results are also added up on another thread | 4,300 to 5,000 lapses in six runs of eight | None at that moment in six |

The last row's lapses counted as a second lapse after the failover. They may also have been the 1,764 that a kill at 2,400 hosts once left unexplained, but so may [the three real causes](#the-second-lapse).
In nine kills at 2,400 hosts, no node lapsed a second time before the night's end. At 5,000 that is so of two valid runs of four, and the others had 1,539 and 3,577, with the generator over 60 ms late.

Twice in six runs of 5,000 hosts, some of the generator's threads fell 1.7 and 2.5 s behind while the leader was on time. The cause was not found.
In the two runs of 7,500 that were not valid, the taking of stacks was left on by mistake.

### The ordering thread's silence

About 2 s into the night, the ordering thread was silent for 60 to 200 ms, in 11 runs of 16. Some 160 ms begins to end leases. Three times its stack was in the condition of the loop in `DiskReadings.observed`, and once it was seen taking fresh memory there, which nothing in that loop should need by then.
With the limit worked out before the loop, that came in none of 15 runs. We suspect the optimising compiler of Java 17.0.15, but the loop alone did not show it.

Once, when all 2,400 hosts withdrew their demand at the benchmark's end, that thread was also silent for 160 ms, and 1,034 leases ended.

### Fresh memory stops every thread

While a leader stored earlier nights, it often stood still for 100 to 300 ms, and leadership moved. Twice it lost the nights that way. The thread that read them was taking fresh memory, during which the JVM reaches no safepoint.
The collector takes 32 MB at a time for arrays of over 256 kB. That cost 72 ms on memory which the virtual machine had never used, and 2 ms otherwise.

| Option | Lapses before the night, at 2,400 hosts |
|---|---|
| As it is | 7,392, 9,856, 12,339, 4,928, 3,582 and 2,416 |
| All of the machine's memory was used once, just before | 14. It wore off within a few runs |
| Ballast in pieces of 1 MB, so that the collector keeps such pages ready | 2,468 and 56, with as many stops. Dropped |

A heap that is touched whole at the start should end it, but a controller would then always take its largest size. That was not tried.

### What else was tried

Keeping inherited transfers up to date is a quarter to a third of a new leader's planning. Following at most 0.5 or 1 million of them, and not 5, ended no second lapse: 512 against 0 at 5,000 hosts, and 10,565 against 542 at 7,500, in one run each. It was dropped.

At 10,000 hosts the planning thread ran for half of the time: bindings 28%, endings 25% and announcements 16%, mostly in cache misses. No single call had a tenth of the shards' time or of the generator's.

## A heap that seemed to keep rising

A controller's live heap had been seen to grow by 29 MB over 24,000 applications. [The log of runs explains a part](a-night-is-a-set-of-jobs.md#time-and-memory). For the rest, `bench storm --hosts 40 --applications 750000 --reducers-per-s 10` started
70,000 applications in 45 minutes, on a crowded machine where leadership moved several times. Each controller's live objects were counted every five minutes. This one seldom led:

| Minutes | 5 | 10 | 15 | 20 | 25 | 30, leading | 35 | 40 | 45, leading |
|---|---|---|---|---|---|---|---|---|---|
| Live MB | 66 | 80 | 94 | 107 | 121 | 170 | 108 | 122 | 151 |
| Entries of the replicated log, in thousands | 4 | 9 | 14 | 19 | 24 | 28 | 10 | 16 | 21 |

**Most of the rise is the replicated log**, which stays in memory until a snapshot. One is due after 64 MB or 50,000 entries, and all three controllers dropped their entries then.
With as many entries, the heap was 20 to 25 MB larger after 39,000 more applications. What had grown most has bounds that this run did not reach: the log of runs (2.1 million), logged reducers (96 MB) and remembered names (50,000).
So no leak was found, but no run has lasted until the heap is level.

## What is in the way

- **One machine is too small to tell.** The generator takes 13 to 16 cores, the leader 5 to 7 and the followers 3, and they all peak when a wave of 32 reducers brings 220,000 bindings. The next run needs a machine for the leader alone, on a real network.
- **The planning thread is the serial part.** With no block followed it still looks up every ending, and takes in every message. It ran for 0.4 of the time, and its long slices waited for a core as long again, which is enough to shorten leases. The next step is to divide it by racks, or to let the ledger keep the sums.
- **A sample levels nothing.** Beyond 250,000 blocks a second the busiest link is about as with hashing: 1.020 against 1.016 at 5,000 hosts, and 1.014 against 1.022 at 10,000. Sampling by size and not by page should mend that, at the price of touching every page.
- **Handshakes still feed a collapse.** With a quarter of the machine withheld, they took 7 cores and office moved three times. Nothing was done about them.
- **The shards' cost is flat.** Hashing is a fifth of it. The rest is cache misses, TLS and system calls.

## Wrong guesses

- **That pinning threads to cores would give the leader its due.** With three controllers on 12 cores, its planning thread waited twice as long as it ran.
- **That a lower priority for the generator would isolate the leader.** The generator then missed its own probes, and dialled again. The machine was also a poor one, so this proves little.
- **That a sampling profiler is free.** Attaching one stopped the processes for long enough to end every lease.
- **That one failover's stall was the planner's.** Some were 70 to 100 ms waits for a safepoint in the generator, on a machine that was mostly idle. The cause was not found.
