# Where the night goes

**Problem.** With [one order for each disk](one-order.md), `night-7` took 154, 129 and 131 s on spindles, and tuned Spark 175, 157 and 165. In the first pair 8% and 3% of the processor time were stolen.
Mean jobs were 39.1, 31.0 and 33.0 s against 43.0, 38.9 and 38.5, and tiny jobs 6.5, 3.5 and 5.2 against 5.7, 4.8 and 5.5. The printed floor is 88 s, and the aim was 110 at most.

**Decision.** The order stays as it is, and **the aim is missed**. The disks and the cores each have over 100 s of work, and no change of order gained more than runs differ by.
We removed some waste, and mended the simulator. [The manual](../docs/performance/night.md) has the final race.

## Ten seconds at a time

These are one run of each side, in turn on one idle machine. Foreflow took 128.6 s, with two of the [variants](#what-was-tried) below, and direct Spark 160.4.

| From second | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 | 120 | 130 | 140 | 150 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Foreflow: disks busy, % | 69 | 98 | 87 | 91 | 96 | 98 | 95 | 96 | 87 | 52 | 33 | 63 | 43 | | | |
| A disk's MB/s | 91 | 122 | 108 | 115 | 120 | 116 | 101 | 76 | 71 | 44 | 37 | 77 | 50 | | | |
| Cores busy, % | 77 | 81 | 99 | 92 | 79 | 80 | 89 | 97 | 78 | 86 | 90 | 37 | 44 | | | |
| Direct: disks busy, % | 86 | 99 | 99 | 99 | 99 | 100 | 97 | 96 | 97 | 85 | 82 | 74 | 67 | 52 | 50 | 53 |
| Cores busy, % | 63 | 62 | 59 | 67 | 56 | 40 | 45 | 76 | 34 | 44 | 39 | 32 | 47 | 64 | 39 | 36 |

Four jobs make the critical path. The last columns share out their tasks' time under Foreflow.

| Job | Direct, s | Foreflow, s | On a core | Waiting for one | For tables | For shuffles | To write |
|---|---|---|---|---|---|---|---|
| `clicks_clean` | 4 to 74 | 4 to 47 | 10% | 19% | 26% | 37% | 8% |
| `sessions` | 74 to 126 | 47 to 91 | 10% | 18% | 43% | 23% | 5% |
| `customer_value` | 126 to 144 | 91 to 112 | 42% | 31% | 19% | 0% | 7% |
| `training_set` | 144 to 160 | 112 to 128 | 16% | 6% | 58% | 10% | 10% |

- **For 90 s the disks set the pace**, at about 100 of their 150 MB/s. But `sales`, which mostly waits for cores, ended at 83 s, and the last application waits for it too. So faster disks alone would gain little more than 8 s there.
- **The last 37 s are no shorter than direct Spark's 34.** `customer_value` shares its application's 18 slots with another query, in JVMs that have run only the warm-up. `training_set` then has the cluster to itself, and three tasks a host leave half of it idle.

## Where the cores go

Each figure is one host's processor seconds. A host has four cores.

| | Direct | Foreflow | Foreflow on a slower machine, in 155 s |
|---|---|---|---|
| Tasks | 150 | 176 | 218 |
| Executors' compilers | 94 | 110 | 152 |
| Their collectors | 11 | 14 | 14 |
| Their other threads, and those that ended between two readings | 36 | 36 | 43 |
| DataNode | 21 | 20 | 26 |
| Shuffle service | 12 | 17 | 22 |
| Agent | | 21 | 34, in an older build |
| The kernel's threads, for reclaim and writing | 6 | 3 | 6 |
| **Their sum, over four cores** | **82** | **99** | **129** |

The spindle takes 11 s more, on cores of its own. Copying to and from the page cache was about 1% of the samples on the slower machine.

- **Compiling takes five times as much as the agent.** The printed floor from cores counts only the first row. Five new JVMs a host in two minutes compile far more, for their work, than a real night's would.
- **The same tasks took a sixth more processor time under Foreflow.** We infer that busier cores share more of their caches and hardware threads.
- The agent's threads that load, write and drop pages take 7 of its 21 s, nearly all of it in the kernel. Fewer rounds of drops could save about 1 s, or a quarter of a second of the night, so they were left.

## The floor

Foreflow moved 68 GB, which takes 76 s, and sought for 29 s. So the disks have 105 s of work, and the cores 99. An end at 110 s would need both over 90% busy from the first second to the last.
In the last 16 s only one job can run, and it uses about half of each. **With those seeks, no order ends much before 112 s**, and that one would have to fill every gap with the jobs that can wait.
[Delaying those](delays-of-applications.md) crowded the cache and lost. With no seek at all, the cores would still need about 108 s.
These are estimates from one run, and no proof. Half of the rival's time, 80 s, is less than the cores need with no agent.

## What was tried

Each row is one run of `night-7` on spindles, whose answers were not checked. **Only rows of one machine compare**, and the first machine lost 17% and 6% of its processor time to others.

| Machine | Change | Makespan / mean job / tiny jobs | Seeking for tables | For shuffles | To write |
|---|---|---|---|---|---|
| Slower | None | 171.8 / 43.8 / 7.1 | 10.9 | 8.3 | 11.8 |
| Slower | The kernel writes from 50% dirty and throttles at 70%, and the agent holds scans from 25% | 154.6 / 39.8 / 6.3 | 10.6 | 10.8 | 9.0 |
| Faster | No run overtakes one that has begun, and rounds take half of the memory | 128.6 / 32.4 / 3.7 | 8.8 | 11.7 | 7.7 |
| Faster | That, and executors' optimising compilers have a niceness of 10 | 122.9 / 30.0 / 3.6 | 9.0 | 9.7 | 9.4 |

- **Higher limits on dirty pages moved the seeks, and saved none.** I had expected the index files to be written in a few batches, but they still took 2.7 s. So we did not go on to keep small shuffles off the disk, which needs those limits.
- The third row is what the unchanged build had taken on other such machines. Neither rule was kept.
- **Demoting the compilers was the only lead that showed a gain.** `sales` ended at 68 s and not 83, and the last two jobs took 32 s and not 37. It was not built. It cures the model's short-lived JVMs, and the rival could have it too.
  An agent without privilege could not undo it, and it may starve the compiler where every core is busy. Neither of those cases was run.

### In the simulator

The first sweep gave the same night whatever share the heads had. **The simulator had never run that rule**, since it took each query for an application that had not yet fetched. That is mended, and its night went from 140 to 146 s.
Its cache protects at most half of its pages, so it undervalues heads, and it is no judge of them. These are means of four seeds, which differ by about 3 s. The mean job includes the tiny ones.

| Change, each by itself | Makespan | Mean job |
|---|---|---|
| None | 145.6 | 26.2 |
| Rounds take 50, 35, 20 or 10% of the memory, and not 85 | 143.9, 142.2, 145.8, 146.8 | 25.6, 25.4, 25.6, 25.9 |
| Heads take 60, 30 or 1%, and not 85 | 143.0, 141.7, 141.3 | 25.9, 25.5, 25.1 |
| No run overtakes one that has begun | 144.0 | 26.1 |
| Shuffles are due at once, or as late as scans | 143.7, 143.1 | 25.7, 25.7 |
| Large jobs are not put off, or twice as long | 145.1, 148.1 | 26.3, 26.4 |
| Coming reducers' runs are read while fetches wait | 145.6 | 26.2 |
| [Trailing](one-order.md#where-a-spindles-seeks-go) by 0, 30 or 60% of a run | 146.5, 150.8, 152.8 | 26.2, 26.7, 27.1 |
| **Bounds** | | |
| The last job's table costs nothing, as if it had been read ahead | 144.5 | 26.1 |
| The agent takes 70 MB, and not 134 | 144.2 | 25.9 |
| 32 cores a host | 139.5 | 25.0 |
| Seeks take 0.1 ms | 127.8 | 22.2 |
| Both | 116.4 | 20.6 |
| Such seeks, and disks of 3 GB/s | 115.1 | 16.4 |

Reading ahead for the tail had seemed the best lead. It is worth a second at most here, and an agent does not know which of two replicas will be read, so it was not built.

## Every sixteenth page

A trace showed tables being read in pieces of 60 kB, 64 kB apart. A DataNode sends packets of 64 kB that begin inside a page, so each two share one. Linux counts that page as used twice, as `/proc/kpageflags` confirmed, and keeps it when it
evicts the others. The next scan of the table is then cut at each.

A spindle loses little by that: up to 1 s a night. A disk that is capped at 150 operations gives 9 MB/s. The capped machines' records have spells of just such reads in the night's first 20 s, for up to 5 s on one host, and we infer that this was their cause.
The agent now [drops those pages first](../docs/internals/tables.md). Its gain by itself was not measured.

## The final race

On seed 11 the finished build gained 1.13 times, where the build before it had gained 1.25 on seed 7. The seed and the machine both differ, and there was no time to race the two builds in turn.
**So we cannot tell whether the newer one is slower.** Its disks sought for 38, 30 and 34 s, against 29 to 31 in the runs above.

## What is left

- **Shuffles still seek for about 10 s.** On one disk, a quarter to two thirds of those seeks were for under 600 kB. We infer that they are mostly tasks that get ahead of the runs in their own host's files.
- Tiny jobs still wait for cores, which the agent does not schedule.
- Spark's default writer, and heads just after memory has shrunk, show only on capped disks. Neither was worked on.
