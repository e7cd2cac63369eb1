# What order can gain on the warehouse night

## The problem

On [the warehouse night](warehouse-night.md) the controller added nothing, and the disks idled 15% of the time. The aim was 10% from two nights of history, and some gain without.
**On this night a model finds only 2%, and none without history.** The simulator finds none at all, and [full-size runs](delays-of-applications.md) found none either.

## The critical path

In three recorded runs of 180 to 189 s, `clicks` ends at 133 to 139 s, and `marts`, which waits for it, takes another 47 to 50. `sales` ends at 91 to 121 s, and `ads`, which nothing waits for, at 150 to 164.
The disks are about 97% busy from 10 to 100 s, and about 60% in the last 50 s. So a perfect packing would gain 12% at most.

My first guess was to starve `ads` until `clicks` has ended, so that it fills the disks beside `marts`. That was wrong.

## A model

[`fluid.py`](../experiments/order-of-applications) replays the recorded stages. Each can take its bytes no faster than its application's 18 task slots allow, and the disks are full only under much more demand than
they can serve. Only the disks' rate is fitted to each run. With no order it ends `clicks`, `sales` and `ads` within 18 s of their real times, and mostly within 10. Two earlier versions had disks that any demand could fill.
They kept the disks 97% busy, and agreed that no order gains.

Mean makespans in seconds, with the tiny jobs always first:

| Order | Needs history | Strict | Half of the disks go by no order | Strict, on disks 1.4 times as fast |
|---|---|---|---|---|
| None | | 184 | 184 | 146 |
| `clicks`, `sales`, `marts`, `ads` | Yes | 203 | 192 | 168 |
| `ads` first, as first come would have it | | 250 | 210 | 212 |
| Fewest bytes shuffled so far | | 198 | 188 | 161 |
| Fewest live shuffle bytes | | 201 | 189 | 164 |
| Most live shuffle bytes | | 224 | 197 | 187 |
| Fewest stages under way | | 214 | 192 | 166 |
| Longest chain, by the share of bytes left | Yes | 189 | 184 | 156 |
| **Longest chain, by last night's time from the same point** | Yes | 183 | 182 | 148 |

One application cannot fill six disks, so any order that leaves one running alone loses. Equal shares already keep three running for most of the night. A search of 64 fixed weightings gained 1 to 2%.
Without the job `attribution`, `ads` is lighter and the chain matters: the longest chain first then gains 7% when strict and 9% when half of the disks go by no order, and 2% and 8% on the faster disks.

The simulator's `sim-warehouse` orders only shuffles, and lists each job as an application. Over six seeds it takes 144.4 s with agents alone, 143.7 s with a controller, and 144.3 s with two nights of history.

## What was built

**A rank for each application was built, and taken out again.** The plan named the large applications that history says can wait, so that disks could give their scans a lesser share. But a DataNode knows a reader only by its HDFS client's name,
which for Spark does not tell the application. So nothing could use the ranks, and they are [a patch](../experiments/order-of-applications). They are worth about 8% on a night with a real chain, by the model, once a scan can be traced to its application.
For a local reader, the socket's owner would tell.

**History misread real applications.** A job's steps were its shuffles in order of first sight, each ending before the next. `ads` runs several jobs at once, and one shuffle that is seen at 12 s is fetched from 92 to 144 s.
So from the 12th second the application seemed to have about 13 s left, and would have gone last: the table's second row. Steps now go by their first fetches, and each ends when the next begins.

**A small real night found two more faults** (two workers, a sixteenth of the data, one night of history). Shuffles that were only read locally counted as steps that never came, so the analysts' session always had 85 s or more left.
And tonight counted as unlike history for the first 8 of its 23 s. I put that down to another shuffle having come first, which now counts as usual. In a later run, on history that the mended code had recorded, neither showed. The first run did show that rows for applications reach the
agents. Its times mean nothing, since everything was cached and the machine was overloaded.

**A dependency that never decided a start is invisible.** `marts` also waits for `sales`, which ends early, and so seems to have 90 s to spare where it has 40. An application's slack in the patch therefore allows for every job that usually starts after its end.
I tried the same caution for shuffles' ranks, on six simulated nights (300 to 305 of `experiments/foresight`, two nights of history):

| Means, in seconds | Makespan | Mean job |
|---|---|---|
| No history | 668 | 77 |
| History, steps by first sight | 613 | 85 |
| **History, steps by first fetch** | 614 | 84 |
| That, and shuffles allow for unseen dependencies too | 641 | 79 |

It halves the gain there, so shuffles go by the dependencies that have been seen.

## Nights of 100,000 applications

The log held 100,000 runs, so such a night pushed out all history. Each round of planning also went through every job of the night, under a lock that forecasts took too. That pass takes 0.6 s or more at this size, and a planner
that is silent for 30 ms loses its leases. Another thread now makes it, and rests eight times as long as it worked.

With two and a half nights in the log, on a machine with over twice as much work as cores: listing them 4 s, learning 28 s, a forecast 1.1 to 1.5 s, `foreflow night` 45 s, and 278 MB of heap in all.
A streaming filter of Jackson's, to keep YARN's 2 kB for each application out of the heap, broke on empty lists, so the listing is pruned by hand.
