# The last limit on a hold

**Problem.** One random night in 13,000 held a fetch for over a minute at a disk that could have served it. In seed 810000009681 a disk is asked for 130 s of work at once. After 100 s the agent
let the rest go together, the disk collapsed, and fetches that came later waited up to 100 s behind it.

**Cause.** The limit was set below Spark's timeout of 120 s when a held connection heard nothing. The hook now keeps it alive, so letting go protects nothing: it makes each block come
later, and a block that is being sent does count against the timeout.

**Decision.** The limit stays at 100 s, and [the memory goes to those that are being sent](#after-the-limit). [An earlier design](../experiments/last-limit/README.md) mended that night too: while a disk gives bytes, the scheduler
vouched for its held fetches, for up to 15 minutes. But that every hold ends by 100 s is a promise too.

These are 173 random nights without faults, each with one more map of 16 to 40 GB:

| Design | Spark nights that fail the audit | Makespan over the bound, geometric mean |
|---|---|---|
| **As it is** | 3 | 1.233 |
| Every fetch that is let go gets a window of 3 MB, even beyond the agent's memory | 1 | 1.230 |
| The scheduler vouches | 0 | 1.175 |

In the seed itself, windows of 3 MB still leave two holds of over a minute, where there were ten. Those of 6 and 12 MB leave nine and eight, probably because they evict each other.
Not tried: slowing the reducers that bring the queue.

**Hadoop keeps its 170 s.** Its sign of life is one byte of a header of 41, every 4 s. Spacing the bytes out would allow any hold under the default timeout of 180 s, but would time out a job that
has set a shorter one, which no server can see. Any byte of a released reply does keep it alive, so letting go is safe there, and only slow. Seed 641177411905 asks one disk for 26 GB at once, which is 173 s at its best rate, so
no order avoids that limit.

## What fresh seeds found

About 34,000 more nights without faults were audited, all while the scheduler vouched. The last 24,000 also listed every hold of over 53 s.

| Seed | Cause | Mend |
|---|---|---|
| 920000011153 | A stream is away from the gate while each block is sent. A block of 15 s began in such a moment, and the rest waited until 60.4 s | A huge block waits for an old stream |
| Five of Hadoop's, at 53 to 58 s | Streams became overdue at 50 s | At 46 s, as single fetches do. The longest was then 54.5 s |
| 920000019704 | A reply of 4.6 GB had one path of 21 MB/s, and reached the last limit | None: the audit had blamed the disk |
| 940000029249 | A short block waited 60.6 s behind one stream of 7 GB, with too little memory for a window | An overdue short block may be one stream more than the learnt limit |
| 940000038909 | With 9 MB, 12 disks a host and full uplinks, fetches wait by turns for their connections and their disks, for up to 100 s | [Below](#the-four-nights-that-were-left) |

## The four nights that were left

All four had agents with 5 to 28 MB, so we guessed that such an agent should not try to read ahead. Traces of their queues showed otherwise: little memory only means that long blocks are streams.

| Seed | Cause | Mend |
|---|---|---|
| 940000038909 | Each path was slower than the disk, so one stream never showed its full rate. Three streams then ran for 70 s at 67 MB/s of 150, with nothing to compare that with | The gate tries one stream fewer, and compares with the most that the network has taken. Comparing alone was not enough: three streams start within 30 ms, so no sample had two |
| 950000004995 | 80 blocks of 2 MB waited over 90 s behind one stream of 14.7 GB, since only blocks under 1 MB could pass. One was then counted as expired while its connection was busy | A block may pass a stream that has 64 times as much left. No fetch expires while the server could not start on it |
| 810000009681 | First come, first served leaves a little of every connection for the last limit. Each became a stream, since the memory was taken | Below |
| 950000002764 | One reply of about 7 GB has a path of 42 MB/s | None. Its last blocks cannot start before the limit, so the audit's allowance for such links stays, and this night is a test of it |

## After the limit

These faults are too rare to tune on, so we added one map of 12 to 25 GB to each of 256 random nights without faults. In 31 a fetch waited for 99 s or more. Geometric means over those, against the code before:

| Design | Makespan | Mean job | Nights that fail the audit |
|---|---|---|---|
| Before | | | 4 |
| The disk first finishes the connections that need least | -6.1% | -1.6% | 3 |
| Windows go only to fetches that are being sent, and divide the memory evenly | -5.3% | -4.6% | 3 |
| Both | -10.7% | -6.1% | 2 |
| The second, with a few fetches left as streams | -5.1% | -4.2% | 3 |
| The second, with windows that shrink to 1.5 MB and hold two runs | -5.5% | -4.6% | 4 |
| **That, and hits that are stuck on their connections give up their memory** | **-5.9%** | **-4.9%** | **5** |

Windows used to go to every fetch that was let go, though all but one on each connection only waited. The last row but one passed seed 810000009681 by luck: an unrelated change made it fail again. That trace showed the cause. Of its 28 MB, 19 held small blocks
whose fetches waited behind the very streams that needed the memory. So we also ran that night with 19 sizes of memory, from 2 to 48 MB. Before, 13 failed. Now two do, at 8 and 16 MB.
A third failed until loads were paused meanwhile, since the other disk read the same blocks again at once.

**What is left.** With under about 1.5 MB for each connection, the disk still collapses. The five nights that fail above have agents with 4 to 25 MB, and `OneHotDiskTest` has expected failures of that kind.
One night with 14 MB ends 25% later than before, since its disk could have borne all eight streams.

**[The new order](../experiments/last-limit/README.md) lost, though it gains most,** and passes with all 19 sizes. It overtakes overdue fetches, and that none is overtaken is a promise. A small job that shared a connection which was left for the limit waited with it,
and in one night the mean job doubled. Shortest block first was worse: it left another night at 233 s against 140. On Hadoop's one such night, either order made the mean job 17% longer.

Those nights showed two more faults. A fetch that was 17th or later in its connection's line expired at 90 s although its disk was working, even past a set `streams_per_disk`. And on one
connection, long blocks were begun by urgency until all the others were overdue together, which held some for 70 s behind a queue of 22 s. They now go oldest first when time is short.

**What no order mends.** The server sends a connection's blocks one at a time, so whatever the limit has let go is ahead of that connection's later fetches, from any disk.
For the same reason the audit does not count time behind the network, or behind another disk's block. Releasing such a fetch sooner would only move its wait into the server, which would then start it
with no regard for the disk's limit.

## Fresh seeds again

We ran 3,091 new nights without faults whose bound is 45 s or more, which are the ones that can fail, while these mends were made. Two failed. Of 1416 more on the last mend's code, none did.

| Seed | Cause | Mend |
|---|---|---|
| 990000026041 | A stream of 4.8 GB shared its disk with younger fetches, so one behind it on its connection was held for 68 s | No long block starts beside such a stream. Over 570 hard nights, makespans rose by 0.07%, and the worst by 16% |
| 990000003068 | A hold of 60.6 s, as before the mends. Not traced | It passes with that rule, but its longest wait is still 60.3 s, so that may be chance |

## A bystander behind a wide shuffle

Beside 10,000 reducers of 200,000 partitions, another application's 1 kB waited up to 7.8, 8.1 and 11.7 s on real Spark, on a busy machine. Without Foreflow it waited 10.6, 23.4 and 11.1 s. So the wait is the service's own:
300 indexes of 1.6 MB overflow its cache of them. With `spark.shuffle.service.index.cache.size=600m`, one run of each gave 3.8 s with Foreflow and 2.6 s without.
The wide shuffle itself, which was all in memory, took 21, 30 and 38 s with Foreflow, and 17, 24 and 18 s without.
