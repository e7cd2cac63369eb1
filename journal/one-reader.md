# Only the agent reads a disk

**Problem.** The scheduler let both the agent and the shuffle server read a disk. So it had to learn how many streams each disk bore, and tell slow readers from hung disks. It had five policies for
reading ahead, two queues in series for each disk, and five estimates of a disk's speed. About 25 known issues came from it.

**Decision.** Three cores were built on one foundation and raced. `reader` equals the gate in speed with two thirds of its code, and is [the only core](../docs/internals/scheduler.md). [The others](../experiments/disk-gate/README.md) are deleted.

| Core | Design |
|---|---|
| The **gate** | That of 0.3.1 |
| `reader` | Only the agent reads a disk, and a request goes once memory can answer it |
| `short_holds` | The same, but every request goes within 3 s. What the server has is still read ahead of it |

The rule for holds needed three additions. Without the 10 s for a higher tier, a tenant beside another's flood took 50 s where `JobRulesTest` allows 40, and with it 33. Without the fifth for urgent requests, another job's one block waited
behind minutes of work at a disk that had become a thousand times slower. The release at 58.5 s serves requests that waited for memory.

## The races on real kernels

The site's healthy night ran on an idle machine of 32 cores, with seed 53, in turn. Every answer was right.

| | Makespan | Mean job | Tiny jobs |
|---|---|---|---|
| `reader` | 142.4, 137.2, 139.5 | 36.3, 33.7, 34.7 | **6.4, 6.1, 6.8** |
| The gate | 135.8, 138.8, 142.2 | 34.3, 34.3, 35.8 | 5.7, 5.1, 5.4 |

The small races had one host with one [spindle](../lab/spindle/README.md), a real shuffle server, and cold files. They ran in turn on a shared machine, at loads of 6 to 30. Times are in seconds.

| Work | The gate | `reader` | `short_holds` |
|---|---|---|---|
| 0.7 GB in blocks of 60 kB, with 250 MB of memory | 8.0, 7.9, 7.9 | 8.0, 8.1, 8.1 | |
| The same, where a third of the tasks read the files themselves | 13.7, 14.7, 13.7 | 12.0, 12.7, 12.8 | |
| Where all do | 12.3, 12.3, 12.3 | **12.4, 14.5, 13.0** | |
| Beside 0.5 GB of writes, until both end | 11.4, 11.5, 11.6 | 11.7, 11.9, 11.6 | |
| Beside 16 readers of 5 MB/s | 10.8, 11.2, 10.7 | 9.5, 9.3, 9.2 | |
| On a disk of 300 operations a second | 6.6, 6.5, 6.5 | 6.7, 6.4, 6.5 | |
| Blocks of 25 MB | 8.7, 8.8, 8.7 | 8.7, 8.7, 8.6 | |
| A swamped disk of 12 MB/s | 80.5, 80.6, 79.5 | 78.5, 77.2, 77.7 | |
| Collapsing firmware, 48 reducers of 500 kB blocks | 8.3, 8.2, 8.2 | **8.7, 8.7, 8.6** | 12.2, 12.3, 12.2 |
| Collapsing firmware, 32 reducers of 20 MB blocks | 9.3, 9.3, 9.3 | 9.3, 9.2, 9.1 | 11.0, 10.4, 11.5 |
| Hadoop, blocks of 50 kB | 11.8, 11.7, 11.8 | 11.5, 11.5, **18.6** | |
| Hadoop, blocks of 2 MB | 11.5, 11.1, 11.5 | 10.5, 10.2, 10.8 | |

In the run of 18.6 s the load had risen to 52, and the hook's lease lapsed. The 5% on the collapsing firmware is idle time and not seeks, and was not explained.

### Tiny jobs

Three causes were found by reading the code. Only the first was measured by itself.

- **A tiny shuffle's cached blocks waited for their disk's turn and for its pauses.** The gate let those pass. A shuffle's first eight short reads now skip the queue. Beside a large shuffle, writes and another reader, a fetch took 0.116, 0.123 and 0.133 s
  before, 0.013, 0.020 and 0.008 after, and 0.11 with the gate.
- **The search for joined disks took a share of one disk for a second disk.** It counted only the agent's own bytes, which rise when more reads push other programs aside. It then kept 16 slices in the kernel and left no pauses, for good.
  It now goes by the device's count. `PausesTest` had never run on the new queue, and showed it at once.
- **Beside writes the kernel's queue could grow to 0.8 s,** and every short read of a table waited behind that. It is now 0.1 s on a disk with tables, which cost the simulated nights nothing.

## What else the switch mended

| Fault | Mend |
|---|---|
| Sixteen scans of eight joined disks took 8.8 s, against 7.0 with no agent | A try is now judged while its scans are all in the kernel. They took 6.9 against 6.3. A volume whose disks Linux lists gets two slices for each |
| With 20,000 streams at one disk, looking at them spent the whole budget, and the scheduler asked to be called again for ever | It looks at 1,024 |
| With `read_ahead: false`, slow readers that all sped up kept their disk collapsed | A crowd is read in windows whatever that setting says |
| With `read_ahead: false`, a sample from a collapsed disk seemed to show spare time, so it stayed collapsed | Such a sample lets no stream in |
| With `read_ahead: false`, flash got one stream | A device that Linux counts and that does not rotate has no limit |
| Streams were let in only when a test repeated its reports | A disk with streams looks every 50 ms |
| Short timed reads at an idle disk put its rate at 92 MB/s of 150, and a hold passed the minute | A read that finds its disk idle is charged a seek |

**The loss on flash was no loss.** Reading ahead seemed to cost 20% in `SimulationTest`, but holds lasted 0.11 ms. The reducers computed in step, as they do with no agent, and `read_ahead: false` happened to break that step.

**`scheduler.streams_per_disk` is gone.** It could be strict, or let other jobs past stopped readers, but not both. The lab's baselines keep the strict form as `fixed_streams`. On six scenarios and 30 random nights their makespans moved by -4 to +2%,
and by -10 to -16% on `hadoop-disks`.

## After the switch

These are simulated ratios to the gate, as makespan / mean job, of one run each.

| Scenario | Ratio |
|---|---|
| `sim-240` and its five variants with long blocks, `sim-storm` | 1.00 to 1.01 / 0.96 to 1.00 |
| `sim-240-small-blocks` | 0.95 / 0.87 |
| `waves-a`, `-b`, `-c` | 1.00 / 1.00, 0.92 / 0.91, 0.85 / 0.89 |
| `waves-d`, `-e`, `-f` | 0.94 / 0.90, 0.99 / 0.94, 0.97 / 0.94 |
| `lab-night`, `lab-degraded`, `lab-small-blocks` | 1.01 / 1.05, 0.90 / 0.92, 0.96 / 0.98 |
| `lab-faults` | **1.06** / 1.05, and 0.99 / 0.98 over six seeds |

`sim-harrow` was not run, since the gate had not finished it after 45 minutes.

A real agent served 1.4 GB in blocks of 95 kB, at the same pace, from 3, 24 and 36 spindles. It took 5.7 to 6.1, 5.8 to 6.0 and 5.8 to 7.2 s of processor time. The load was 70 to 160, and in four of the six runs with many disks
the agent was short of cores for a time, so that shows little.

A disk that fell from 150 MB/s to 100 kB/s gave another job its block after 83 and 84 s. In the first run, on shared cores at a load of about 80, one connection also timed out and its fetches were retried. In the second, on four cores of its own, none did.

## What each mechanism earns

Each was turned off by itself, on ten scenarios and 80 random nights. The table has the worst ratio of makespans and of mean jobs. Single small nights move by 5% for any change.

| Turned off | Worst | Why it stays |
|---|---|---|
| Reading lost pages again | 1.21 / 1.14 | Its gain |
| Giving up a run for an urgent request | 1.09 / 1.03 | Priorities |
| Guesses | 1.05 / 1.06 | Its gain |
| Following skipped reducers, and two fronts | 1.05 / 1.03, and 1.01 / 1.00 | The simulator launches few out of order, and real Spark does |
| Local reducers' long blocks | 1.04 / 1.01 | Not shown |
| `SpareRuns` | 1.02 / 1.02 | It had 6% on Linux nights of small blocks |
| Critical reducers | 1.02 / 1.03 | It had 10% on `sim-240-12-disks` |
| Room for earlier gangs, short runs at a late disk, and evicting passed-over blocks | 1.02 / 1.03 at most | They serve hung disks, swamped disks and dead reducers, which these nights have few of |
| The controller's width of gangs | 1.02 / 1.01, and 0.94 / 0.91 at best | Not shown. It was not tried on the large nights |
| The rule that a swamped disk lets nothing go at 58.5 s | `OneHotDiskTest` took 216 s where it allows 209 | That test |

Those that earn least come to a few hundred lines together.

## In the simulator, before the races

All are simulated, and are ratios to the gate as makespan / mean job. Each is one run. A Linux host's night can change by a third with its seed, under either core.

**`reader` equals the gate, and `short_holds` loses.** The aim of no night over 5% slower is missed.

Random nights 2001 to 2300, on which nothing was tuned. Ratios are geometric means:

| Memory for each disk | Nights | `reader` | Over 5% slower | Worst | `short_holds` | Over 5% slower | Worst |
|---|---|---|---|---|---|---|---|
| 64 MB or more | 152 | 1.00 / 1.00 | 6 | 1.10 | 1.02 / 1.03 | 20 | 1.48 |
| 16 to 64 MB | 45 | 1.01 / 1.00 | 3 | 1.19 | 1.02 / 1.04 | 10 | 1.50 |
| Less | 103 | 1.01 / 1.00 | 9 | 1.22 | 1.08 / 1.10 | 21 | 3.10 |

With `reader`, night 2294 held a fetch for 62 s, at a disk that needed just under 60. The gate held none for a minute.

| Scenario | `reader` | `short_holds` |
|---|---|---|
| `disks-24` | 0.96 / 0.74 | 1.26 / 3.52 |
| `forty-hosts` | 0.94 / 0.89 | 1.13 / 1.52 |
| `knee-2` | 1.00 / 0.96 | 1.68 / 2.64 |
| `slow-disks` | 1.02 / 0.98 | 1.06 / 1.65 |
| `lab-night` | 1.01 / 1.07 | 1.02 / 1.19 |
| `lab-small-blocks` | 0.99 / 0.99 | 0.99 / 0.99 |
| `mixed-night` | 1.01 / 1.05 | 1.05 / 1.59 |
| `small-blocks-mixed` | 1.03 / 1.05 | 1.18 / 1.33 |
| `sim-warehouse` | 1.00 / 0.99 | 1.00 / 0.99 |
| `sim-tables` | 1.00 / 0.99 | 1.00 / 1.02 |
| `hadoop-disks`, makespan | 0.96 | 1.08 |
| `fresh-night`, makespan | **1.07** | 1.11 |
| One hot disk, makespan | 1.05 | 1.17 |
| 20 Linux nights of small blocks, makespan | 1.00, from 0.67 to 1.14 | 1.02 |

With `reader`, flash has 1.00, `fast-100g` 1.01 / 1.05, `fast-25g` 1.03, `fast-40g-weak` 1.05 and `waves-e` 0.97 / 0.92.

The large nights ran only with `reader`, and before gangs waited for their reducers:

| Scenario | Ratio | Scenario | Ratio |
|---|---|---|---|
| `sim-240` | 1.01 / 0.96 | `sim-storm` | 1.00 / 0.98 |
| with 12 disks | 1.02 / 0.98 | `waves-a`, `-b`, `-c` | 0.98 to 0.99 / 0.98 to 1.01 |
| with 2 disks | 1.01 / 0.97 | `two-hundred-hosts` | 0.97 / 0.95 |
| degraded | 1.01 / 0.99 | `leader-at-peak` | 1.01 / **1.12** |
| at 1 Gbit/s | 1.00 / 1.01 | `small-rule-table` | 0.98 / **1.07**. The longest wait is 120 s, against 69 |
| gentle | 1.01 / 0.98 | `shifting-load` | 0.99 |
| with small blocks | 0.96 / 0.88 | `sim-many-jobs` | 1.00 |

Not run: `waves-d`, `waves-f`, `sim-harrow`, the soak, and the 2,000 nights of `RandomNightsTest`. All these figures precede the last four rows of the next table.

### What each change gained

| Change | Without | With |
|---|---|---|
| Gangs wait up to 15 s until three quarters of their reducers have started. The hosts agree without the controller's turns | `waves-e` 443 / 155 s | 361 / 107 s. The gate has 375 / 123 |
| A request's own run takes in its gang only while all gangs fit | `waves-e` 443 / 155 s | 381 / 132 s alone, and 364 / 113 with the row above |
| `SpareRuns` is kept: runs pass a gang's end while memory is spare | 21 Linux nights 1.06 in the geometric mean, and up to 1.30 | 1.01 |
| A connection is given no more than 12 MB at a time, and reads beside the server's streams are not timed | Five of seven hard random nights held a fetch for a minute | Two |
| A late long block goes beside others only if they have over 5 s left | One hot disk with 100 MB: 242 s | 194 s. The gate has 184 |
| Memory that comes free wakes three disks at once, and all every 50 ms | 994 steps for each MB, with 36 disks and little memory | 397. Three disks take 326 |
| A shuffle with slow readers gives way at the server's streams | Behind 900 readers that had stopped, another shuffle's two blocks took over 5 s. Behind 900 that crawled, they were still held after 7 s | Under 4 s in both |
| A request that is more urgent than every stream joins a crowd at once | It waited 1 s, which kept the disk out of no crowd | It goes at once |
| The agent's own reads count among a disk's four streams | Slow readers that sped up left four streams beside the agent's | Fewer than four |

The last three rows together left four of five scenarios unchanged, and took `knee-2` from 230 / 47.4 s to 229 / 45.8. With `read_ahead: false` the five makespans moved by 0 to +2%, and the mean jobs by -7% to +3%.
Random nights 3001 to 3400 pass with and without them.

### What failed

- **A deep kernel queue for tasks that read their own host's files.** The gate keeps 1 s for them. On 41 Linux nights that gave 1.04, against 1.00 with 60 ms, and 1.00 when the depth followed the reads' delay. The gate's journal has a gain on real kernels, so the race must look at this first.
- **A queue as deep as the whole delay.** The mean job of `sim-tables` rose by 5 to 19% on four seeds. With a third of it, a disk that 40 other readers keep busy gave the agent 22 MB/s, where `SlowDiskTest` wants 30.
- **A deadline from the bytes that the disk had read.** A collapsed disk then excused its own holds. It now counts what the disk could have read.
- **A second, uncrowded estimate of the disk.** The wrong rates came from timing loads beside the server's streams, and from an overdue read that was not overdue. Both are mended where they arose.
- **Taking memory from released requests.** The server then read them by itself, in a crowd. Only held requests and stopped readers lose theirs.
- **Releasing on flash as soon as the load has begun.** It changed nothing.
- **Short requests that give way for slow readers too.** Night 31000002852 then held three for a minute.
- **Waking a disk only when a reader's being held back is news.** It saved a fifth or more of the steps with blocks of 40 MB, but stopped readers then kept another job out for over 5 s. `RunningHost` and `TestHost` repeat that report every 10 ms, which
  serves `ServerStreams` as a timer. If a real server's reports are rarer, it lets streams in later than these tests show. It should ask to be woken for its samples.

### Quiet connections

`reader` does not serve a quiet connection out of turn, and 10 of the 12 cases of `QuietConnectionsTest` fail with it. That test checks a mechanism of the gate's which is older than the hook's [signs of life](hook.md#keeping-a-held-job-alive).
[The promise](../docs/guarantees.md#holds) is that no hold reaches a job's timeout, and the hook keeps it under either core. `BadAgentsIT.anAgentThatNeverReleasesTripsNeitherSidesTimeout` holds Spark's fetches for 7 s under a timeout of 3 s.
`PromptnessIT` and `HeldReducersIT` do the like for Hadoop. What is lost is time: beside a more urgent job, a small block can wait about 45 s, where the gate brings it in 6.

[The simplest rule](../experiments/quiet-connections-out-of-turn/README.md) reads the shortest block of a connection that has been quiet for 4 s, in up to a fifth of the disk's time. It still failed two cases, and was left out for its cost:

| Scenario | Without | With |
|---|---|---|
| `forty-hosts` | 85.8 / 33.4 s | 90.5 / 39.4 s |
| `knee-2` | 230 / 47.4 | 230 / 49.1 |
| `slow-disks` | 348 / 56.4 | 350 / 57.9 |
| `lab-night` | 90.2 / 27.0 | 91.3 / 27.9 |
| `mixed-night` | 37.7 / 9.8 | 38.2 / 10.0 |
| `small-blocks-mixed` | 36.5 / 17.1 | 37.1 / 17.4 |

## What is left

- **The module has 10,500 lines, and the aim was 7,500.** It had about 16,000 with both cores. Prediction and the inventory have 2,500, and the cache's book 1,200. The path without memory is the hardest part to read, and serves only hosts with a few MB to spare.
- **About one random night in 5,000 holds a fetch for over a minute.** Two of 10,000 did: 88001080, whose disk had been slow and needed 59.97 s, and 99000210, whose agent had 8 MB and had paused. A larger margin for the release at 58.5 s did not mend the first, and crowds other disks.
- **Work with many disks.** For each MB the scheduler takes about as many steps with 36 disks as with three for blocks of 4 MB, up to a tenth more for 200 kB, and nearly three times as many for 40 MB. There the steps follow the time:
  the first reducer's windows take all the memory for waiting blocks, so the other seven each draw on one disk.
- **Long blocks** that have begun share their disk, and can keep two runs of 16 MB in the kernel.
- **ZFS** was not raced. There the cost comes only from timing.
