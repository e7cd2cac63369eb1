# Giving the critical chain cores and disks first

**Problem.** For two thirds of [the healthy night](where-the-site-night-goes.md), `clicks`, `sales` and `ads` share the hardware evenly. Then `marts`, which waits for the first two, runs nearly alone.
If `ads` gave way, it could fill that idle time, and the controller might earn 10%. [Delays at the disks](delays-of-applications.md) had gained nothing, but they reached neither cores nor other hosts' scans.

**Decision.** No order of applications was built. An oracle that reached both gained nothing on the night, and 5% in one pair on the deep night. Runs differ by as much. **The aim of 10% from order is missed.**
The oracle is [a patch](../experiments/chain-first).

## The oracle

The benchmark itself names the applications that can wait: `ads`, and on the deep night `backfill` too. There is no controller, so no mistake of prediction is in these figures.

| Where they give way | How |
|---|---|
| Cores | Root sets every thread of their executors to nice 19 |
| Scans | Their turns at a disk are due 3 s later. HDFS's client takes its name from the setting `mapreduce.task.attempt.id`, so a DataNode on any host can tell whose read it is |
| Shuffles | They rank last, and are due 3 s later |
| Writes, links, short reads and a scan's first step | Nowhere, since those wait in no queue of the agent's |

It gives way all night. An order that changes its mind might do a little better, and was not tried.

## On one idle machine

`healthy`, seed 61, one run each. Times are in seconds.

| Work | `ads` | Makespan | `clicks` ends | `ads` ends | Mean job | Tiny jobs |
|---|---|---|---|---|---|---|
| The night | Shares evenly, in [earlier runs](racing-the-steering.md#against-tuned-spark) with a controller | 133, 136, 141 | | | | |
| | Gives way. The machine was somewhat disturbed | 138 | 99 | 124 | | |
| | Starts at 110 s | `marts` ends at 102 | 69 | 57 s after its start | | |
| The deep night | Shares evenly | 181 | | | 36.6 | 5.7 |
| | Gives way, with `backfill` | 172 | | | 35.5 | 4.7 |

- **No order against `ads` can end the night before 102 s**, which the chain needs with `ads` absent. `ads` by itself needs 57 s more, and even shares already hide 23 of those.
- **Priority wins back little of what `ads` costs the chain.** `clicks` ends 30 s later than with `ads` absent, although it is first at every core and in the agents' queues.
  We infer that it waits behind writes, which are half of the disks' bytes, and for shuffles that `ads` has pushed out of the cache.
- **My guess that cores bind was wrong.** With only the first compiler a core was busy for 84 s and not 98, and the night took as long. Tasks mostly wait, with every slot taken.

## On separate machines

The question for a master and six workers: what does each of the three ways earn by itself? **They could not answer it.** The machines' own network set the pace, and one contender's deep night took from 156 to 187 s.
Every answer was right, and no run had a fault. Under `healthy`:

| Work | Even shares | All three ways | `ads` starts at 130 s |
|---|---|---|---|
| The night: makespan, and when `clicks` ends | 161, 117 | 174, 121 | `clicks` ends at 113 |
| The deep night | 221, 128 | 286, 182 | |

So scans and shuffles were not run by themselves. Cores were, on `nothing-to-gain` with one replica, where the network matters less. Each cell lists its runs in order.

| | Even shares | Nice 19 | Sleeps |
|---|---|---|---|
| **The night**: makespan | 135, 118, 120 | 115, 126 | 143 |
| `marts` ends | 129, 118, 120 | 97, 100 | 132 |
| `ads` ends | 135, 116, 120 | 115, 126 | 143 |
| Mean job | 30.2, 28.3, 28.5 | 25.3, 27.3 | 33.9 |
| Tiny jobs | 4.8, 5.2, 5.5 | 3.4, 3.6 | 6.0 |
| **The deep night**: makespan | 169, 156, 187 | 209, 163 | 240 |
| Tiny jobs | 7.0, 4.9, 8.6 | 4.3, 4.2 | 12.3 |

**On flash, nice does hurry the chain**, by about 20 s, and tiny jobs by about a third. But `ads` is as long as the chain there, and then ends the night. On the idle machine that night keeps the cores 90% busy, so no order has a tenth to gain.

## A share of cores that lapses

Nice could not have shipped. A thread without privilege cannot raise its priority again, so nobody could undo it within 200 ms of the agent's death. The agent may not renice another user's threads either.

**Sleeps** need neither. The hook in a task's JVM runs wherever Spark checks for a kill. Every 4 ms it reads from `/proc/thread-self/schedstat` how long the thread has waited for a core, and sleeps six times that, up to 40 ms.
A task on idle cores never sleeps, heartbeats have their own threads, and the advice is a lease like any other.

Threads did sleep there, but both runs lost, and the first job of `clicks` ended no sooner: at 45 and 53 s, against 21 to 29 under nice. It was not tuned. A likely cause is that tasks take only a third of the processor time.
The compilers take nearly as much, and nice slows those too.

## What is left

- **The controller earns its 10% by paths, where a link is weak.** With one weak uplink the night took 143 s with them and 204 s without, in one pair.
- The chain's own 102 s are slots that wait. Its scans spend 78 to 89% of their time on reads, even with uplinks six times as fast. Shortening those helps every application, and needs no order.
- Tiny jobs were quicker in all four pairs on flash. Weights of control groups should give a site that today, and were not tried.
