# Each byte once

## The questions for separate machines

One machine cannot give each worker a small page cache of its own, under the kernel's own reclaim, nor a disk that is capped in operations. These depend on both:

1. **Is the hook slower than the proxy?** `join-aggregate-sort` took 49.9 s against 41.4, in one run each.
2. **Who reads the bytes that are read twice**, with blocks of 11 kB, and does making the agent's pages active end that?
3. **What does the agent's own memory cost Spark's default writer**, whose limit on dirty pages follows the host's spare memory?

The first two need a master and six workers each, since with five or fewer every reducer prefers some host. The third needs a master and one worker.

After the changes below, one more: **does the finished build meet its targets on every work**, in three runs in turn with direct Spark and the proxy? That is three hours of one such rig.
Four rigs, each with its own works, take the same machine time and end within the hour.

[The manual](earlier-figures/0.3/real-kernel.md) has the answer to the last. Figures below are seconds, and are single runs unless several are given.

## The hook is not slower than the proxy

| `join-aggregate-sort`, on spindles, in turn | Runs |
|---|---|
| The proxy, at 94778937 | 50.4, 47.4, 48.2 |
| The hook, at 30ce6a3e | 49.5, 59.9, 49.5 |
| The same with active pages and a smaller agent | 68.6, 71.2, 44.4 |

The slow runs were Spark's. In the one of 59.9, three hosts ran 177 of the join's 200 reducers, and in the one of 71.2 a single host ran 60. Spark keeps a reducer for a host that has a fifth of its input, and that
host then writes most of the next shuffle too. I first took the third row for harm from active pages. The work now has `spark.locality.wait=0` for every contender, as the night has.

## Blocks of 11 kB

`roomy-tiny-blocks` took 98.7 s where its bytes need 27. [Earlier guesses](one-policy.md#the-outliers) were boosted watermarks and too little memory. A sampler of each process's reads and of `/proc/vmstat` showed five
hosts waiting for one, which lost 30 MB of pages a second **with 1 GB free, no reclaim and almost no refaults**. A page that the kernel reclaims leaves a mark, by which its return counts as a refault. One that is
dropped leaves none. So the agent was dropping them itself: a local task's empty block became `posix_fadvise` with a length of 0, which means "to the end of the file". The proxy had the same fault.

With that mended, the next run took 186 s. Now single hosts stood still for up to a minute, doing 150 reads a second of about three pages each. These machines run DAMON, which reclaims regions of physical memory
that have looked idle for a minute. We infer the rest: blocks were dropped three pages at a time, those pages went to whichever run was read next, and so one region held a sliver of every run.

| Build | Reduce stage | Agent's processor time |
|---|---|---|
| 30ce6a3e | 98.7 | 44 |
| With active pages only | 99.7 | 46 |
| Empty blocks drop nothing, and drops and refreshes are rarer | 186.3 | 37 |
| That, and served blocks are dropped in batches | 44.0 | 21 |
| That, with `holes.patch` and `stagger.patch` | 82.8 | 25 |
| That, with active pages | 39.7 | 21 |

The runs depend on when DAMON strikes, so the middle rows rank nothing for sure. In the last, no host lost a page. **The cure is not whole:** the finished build took 40.7, 59.7 and 38.2,
and in the slow run all disks again gave almost nothing for 10 s.

## Active pages

A load now sends its range to `/dev/null` twice. That also waits for it, in place of reading a byte of each piece, and costs 3% of the agent's processor time on a night. It was meant to keep streams of tables and map output from
pushing runs out, and it also shows DAMON that the memory is in use. `tiny-blocks` on capped disks took 18.0 with it against 21.8. On spindles it made no difference to that work (17.7, 17.8) or to `small-blocks` (16.2, 16.3).
`three-staggered`, whose maps write while others read, took 28.8 against 31.9, and read 6.1 GB against 9.4. [The rule that distrusted active pages](spare-memory.md) would now discount the agent's own, and went.

`mlock`, or holding pages in pipes, would be certain. But the kernel could then not take them back for an executor. No kernel with MGLRU was at hand.

## Small shuffles stay cached

A trace of a night on two hosts showed about two fifths of the loads going to shuffles of under 60 MB a host, which the agent had itself dropped as they were written. They now stay.
By itself that gained nothing (137 s against 130, and 3.5 GB of shuffle reads a host against 3.3), because tables streamed through the cache and pushed them out anyway. Once [tables were dropped behind their readers](scans.md),
the two disks read 11.5 and 11.3 GB where tasks need 13.2, against 12.0 in a run without it. That rig imitates a small cache by dropping its own files' oldest pages, on a busy machine, so its times say little.

**Large folios** of a written file still stay until both sides of them have been served. Batches make that at most one for each edge of a stretch. It was not measured by itself.

## A restarted agent

On capped disks, killing every agent cost 10 s (23.3 and 23.5 against 13.0), of which 4 to 5 passed before the new agents read. They then took their first reducers for strays in a stage of one task, and
read 130 to 900 kB at a time for another 3 s. Partitions that were sent earlier now count as launched. The stage then took 21.6 and 19.8 on other machines, so most of the cost remains. On spindles it is 1 s.

One trap is left. If the index files are not cached and the disk is thrashing, a new agent's lookups time out, and the streams that are open stay unmanaged to their end. That took 16 s on a rig that evicted index files however
often they were used. Under Linux's own reclaim it was not seen.

## The agent's own memory and time

Of 134 MB, the heap had 39, classes 39, compiled code 25 and direct buffers 9. Netty's pools held 16 MB for bytes that no longer pass, and `CompileThresholdScaling=0.1` compiled what hardly runs. Without those an agent takes
about 100 MB. A class-data archive would only move the classes into the page cache.

With tiny blocks, dropping took 35% of the processor time and refreshing 10%, and most of both was opening files: a stretch was dropped every 20 ms, and then six times more. What is left on a night is spread thin. The
kernel's own work of reading and freeing pages is a quarter, watching files a seventh, and the scheduler 5%.

A cached job that keeps every core busy is still 9% slower, where the aim was 3%. Its newly started agent takes 2.2 s of each host's 45, and a profile gave a third of that to compiling and collecting. In the mode `pass-through` the job took as long
(12.8, 12.4, 12.3 against direct's 10.6, 10.4, 11.4), and with no controller 11.3, 11.6, 12.6. So the cost lies in watching, and not in holding or reading. An agent that has run for hours was not tried.

## Spark's default writer

The aim was a quarter of direct Spark's time, and it is missed. [A map escapes the disk](map-stage.md) only if its 34 MB of scratch files fit under the kernel's threshold. The smaller agent raised that from 33 to 40 MB, of which
80% can be used, and one worker's maps still took 136 s. That is the floor of one write and one discard for each file. Even with `vm.dirty_background_ratio=50` they took 63, in bursts between which the tasks
waited for the disk. I found no way for an unprivileged process to hold a map back, so the cure is Spark's other writer.

## What lost

The code is in [experiments](../experiments/each-byte-once/README.md).

| Tried | Result |
|---|---|
| Reading a piece with holes again as a whole | 82.8 against 44.0 above. With a few holes in every piece, it saves no operations |
| The same when a run is first loaded (`whole.patch`) | 94.1, 44.1, 41.8 against 40.7, 59.7, 38.2. With every agent killed, 29.9 against 21.6 and 19.8 |
| Staggered runs, half as long again | In [the rough model](../experiments/passes/README.md), tiny blocks on a spindle took 15.4 against 20.3, and 28 works 1.7% less. On real spindles 17.8 against 18.5, and 16.3 against 15.0 for 100 kB. Four simulated nights moved by -3% to 2% |
| Guessing to the end of a wave of `take` | The simulated warehouse night, three seeds: 167, 164, 166 against 166, 167, 166 |
| Taking a file's last MB into the run before | 167, 169, 166 |
| Working ahead with half of the memory | 158, 156, 156. Not taken, since that model evicts loaded pages like any others, and knows nothing of dropped tables |
| Exact ranges from `MapOutputTrackerWorker`'s log | Not built. In three traced hosts of four, inferred ranges already placed over 94% of what local tasks read, and 88% in the other |

The chain of policies was not replaced. On those nights about 90% of the loads, and 99% of their bytes, came from one rule: lengthen the run of the file that is furthest behind. The others serve hosts whose running reducers
do not fit in memory, which only the simulator shows.
