# One mode of the scheduler

**Problem.** A flag told the scheduler whether its loads went into a kernel's queue. Real hosts set it, and the simulator and the lab did not. So every simulated
figure, and half of the scheduler's tests, were of code that no host ran. Figures here are single simulated runs under `foreflow`, as makespan / mean job in seconds.

**Decision.** The simulator has [a kernel](../docs/lab/simulator.md#the-kernel), and the flag is gone. The disk keeps its meaning: the kernel's queue is one of its streams,
and what was read ahead counts against the agent's memory until it is sent. `stock`, `local` and `varys` moved by 0.1 s at most on `forty-hosts` and `hadoop-mix`.

## The mode that hosts ran was far worse

| | `sim-240` | `knee-2` | `forty-hosts` | `lab-small-blocks` |
|---|---|---|---|---|
| The simulator's old mode | 470 / 67.5 | 238 / 47.0 | 84.2 / 36.4 | 23.7 / 15.2 |
| The hosts' mode, as it was | 870 / 129.8 | 603 / 103.9 | 90.3 / 43.1 | 25.9 / 16.4 |
| With windows for long blocks | 471 / 70.1 | 230 / 47.0 | 87.9 / 38.1 | 25.5 / 16.0 |
| With all that follows | 471 / 68.6 | 232 / 47.7 | 84.2 / 37.1 | 23.9 / 15.2 |

Long blocks had a queue of their own beside the gate, with its own order and no brakes. Each disk's could take half of the host's memory, off the books. Runs were 8 MB,
and no more were queued while 16 MB were. So with several readers a server could run out of pages, and it then read on by itself.

| Option | Judgement |
|---|---|
| Leave long blocks to the server, as the old mode did | The quickest way to the old figures. But real servers read 128 kB at a time, and each such read waits behind the agent's whole queue |
| Let each further run compete for a turn | A released block cannot be made to wait. Not built |
| **One turn, and then a promised window** | It also removed the second order, and the rules that shared the disk between the two |

| Window | `forty-hosts` | `lab-degraded` |
|---|---|---|
| **At least 24 MB, first run 8 MB** | 86.8 / 38.2 | 71.0 / 20.8 |
| The same, with runs of 16 MB while they need no seek | 87.4 / 37.7 | 71.2 / 20.7 |
| That, and down to 3 MB when memory is short | 92.2 / 39.6 | 74.3 / 22.3 |
| First run 32 MB | 85.4 / 37.6 | 73.7 / 22.0 |

Two things were given up. Longer blocks no longer get a head start, for which [no gain was ever shown](map-stage.md#long-blocks). And a long block of a less urgent job now waits for
its turn, where it used to take half of the disk from a more urgent job's short ones. **Windows have not been raced on a real kernel.**

## What else the old mode had hidden

| Fault | Mend | By itself |
|---|---|---|
| A critical reducer's block of over 2 s was never read ahead | It is loaded in pieces | `sim-240-12-disks` from 340 s to 316, when tried as a limit of 4 s |
| The queue of 1 s, and presuming that unseen reducers had read the files, served tasks that did not exist | Both end once the host's own tasks are seen to fetch | `lab-small-blocks` from 25.5 s to 23.8; the mean job of `forty-hosts` from 38.2 to 35.8 |
| Eight short loads were chosen at once, before their neighbours' reducers had started | Four | With 32 MB of memory, from 3.9 s to 3.5 |
| Any fetch passed streams that the network held back, until the disk collapsed | Only another job's more urgent fetch does | A disk in `DiskGateTest` had given 69 MB/s, where it must give 120 |
| A load that expired at a hung disk was tried again in the same tick | The gate ages first | The fetch goes after 62 s |
| With no controller a shuffle's rank fell with each block, so its latest fetch went first | Ranks change once a second | `local-adaptive` on `knee-2` went from 236 / 53.5 to 243 / 52.6. A quiet connection no longer waited behind starved urgent ones |
| On flash, runs only kept other files' fetches waiting | None there, unless tasks read the files | From 0.90 s to 0.85, against 0.84 with no read-ahead |

Runs of 2 MB on flash gained nothing, and 32 loads in flight there lost 3%. A real host pays a turn of its loop for each load, so four may be too few for Hadoop on flash. That is not measured.

One fault was our own. A window's block was marked as served, so dropping a neighbour dropped it too: `hadoop-disks` took 73 s, and then 69.

`LearnedNightsTest` fell from a gain of 20% to 16%. We blamed keep-alives, and then the disks' measured rates. A trace of ranks showed that the planner's guess at queues for slots
lifted other jobs' reducers above the critical shuffle. It no longer guesses while one runs.

**Still worse than the old mode.** The mean job of `lab-degraded` is 10% longer over five seeds, but it is also 7% longer with read-ahead off, and the planner changed meanwhile. The
six `waves` nights end from 1% sooner to 3% later, and `sim-storm` 3% later. The simulator needs about twice the time for nights of long blocks.

**Harrow misses its aim.** One run took 3,916 / 730, which is 1.31 times its bound, where the aim is 1.15. The old mode took 3,719 / 686 at commit 6be98e72, before keep-alives, and was not run again. So we do not
know how much of the 5% is the mode's. [A tighter bound](../experiments/tighter-bound/README.md) is only 1% higher.
The bound leaves out no writes or scans, since that night has none, and its longest chain needs only 2,312 s. It does leave out seeks and slots, and it binds even a schedule that knows the whole night beforehand.

## Hadoop's replies

The hook holds each map's write, so a reply is an ordered stream like Spark's, and 390 lines that admitted whole requests are gone. `hadoop-mix` went from 50.1 s to 51.0, and
`hadoop-disks` from 66.3 to 67.7. The three nights that had held a fetch for a minute no longer do. Others then did:

| Seed | Cause | Mend |
|---|---|---|
| 55000003047 | The gate saw 65 streams' first blocks, and not the 39 s of work behind them. Keep-alives then took a quarter of the disk | Within a tier the order counts that work. With no slack, keep-alives get 3% |
| 700000008078 | A huge block's window was not counted as sharing the disk | It is |
| 10498 | The last limit let 55 long fetches go at once. The disk collapsed, and blocks of 7 kB waited 100 s | Those fetches get small windows. The night went from 300 / 111 to 192 / 54 |

For the last we first let fetches pass a disk that had collapsed already. Holds fell only to 69 s, and with a looser rule the disk had 77 streams and they were 100 s again.

The audit of holds no longer excuses any seed, a long block or a hit on the fetch's connection, or a disk that the last limit has flooded. It still excuses time in which a disk is
full of streams that the network starves, which one night in 8,000 needed, and a queue of over 54 s. Hadoop's holds no longer expire at 160 s, but that only moved them to
the last limit of 170 s, where the audit counts them with the same allowance as before.

**What is left.** Some 33,000 nights were audited, the last 13,000 with all of these changes. One of those still fails, and is [an expected failure](last-limit.md). In 810000009681 an agent of 28 MB has no windows for most of the fetches that
the last limit lets go, so the disk collapses and later fetches wait up to 100 s. The old audit's allowance for a flooded disk was meant for such nights.
