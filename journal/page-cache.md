# Reading ahead on a real kernel

On separate machines, the earlier agent lost to plain Spark with `read_ahead_kb=1024`: 84 s against 56 s for a reduce stage of
100 kB blocks, where the disks allowed 13 s. The lab had hidden that, because its disks' caches do what they are told and its
reducers fetch every block. So [a benchmark on a real kernel](../lab/real-kernel/README.md) was built first, and everything
below was tuned against it. [The manual](earlier-figures/0.3/real-kernel.md) describes the rig and has the final table.

The figures here are single runs in seconds, each from the build of its moment. Runs of one build differ by a tenth, and the
skewed join's by a third, so only large differences mean anything. Several steps changed more than one thing.

## Where the blocks are held

A [prototype](../experiments/direct-io/README.md) tried three ways with one policy, on 100 kB blocks.

| Way | Reduce stage |
|---|---|
| In the page cache, and the shuffle service sends | 14.4 to 15.2 |
| In the page cache, and the proxy sends | 14.5, with no gain to pay for answering requests itself |
| In the proxy's memory, read with direct I/O | Cut off at 45 |

Direct I/O lost because Spark's tasks read their own host's blocks straight from the files, through the page cache. Those blocks
were read twice, the second time with a seek each. It was tuned less than the others, and was not run with
`spark.shuffle.readHostLocalDisk=false`. The deciding reason was another: a slip in its policy served corrupt blocks, where the
same slip in the page cache costs only time.

## Knowing what is resident

`mincore` and `cachestat` tell nothing of another user's file, and `cachestat` needs Linux 6.5. So the agent uses neither. It
advises `WILLNEED` in pieces that the device takes whole, since the kernel silently cuts longer advice short. It learns that a run
has arrived by reading a byte of it, and whether advice caused any reading from the thread's own `getrusage` count.

## What each step gained

| Step | What had gone wrong | Before | After |
|---|---|---|---|
| Gangs at the disk gate, over the page cache | | 70 for direct Spark | 56.2 |
| Passes: queue all runs of running reducers with the kernel, in the order in which tasks read | A task that read its own host's blocks got there first, and paid a seek for each | 56.2 | 24.0 |
| Load the index files first and keep them warm, and fill holes | The service missed an evicted index, and waited behind the whole queue | 24.0 | 14.9 to 15.3 |
| Give checks of residency their own thread, and drop those that are 30 ms old | They queued behind loads, and then read again 2.2 GB that had been served. On a spindle | 43.6 | 16.0 to 16.2 |
| Check again while a fetch waits in the service, and keep a local task's blocks until it ends | Pages were lost between their release and their sending. Three jobs at once | 33.8 | 14.8 to 16.0 |
| Drop what maps write while another shuffle is being read | New outputs pushed out what had been read ahead. Three staggered jobs, whole | 43.8 | 24.8 |
| Drop the pages at the edges of blocks too, and use runs of 1 MB when launches are out of order | Leftover pages broke later runs into many small reads. Reducers out of order | Over 50 | 29.5 |
| Judge disorder by how densely reducers run, together with better prediction of a join's second side | A skewed join, whole | 48 to 61 | 40 to 55 |
| Never wait for advice that only runs ahead of a long block | The waiting thread read again the pages that had just been sent and dropped. 30 MB blocks on a spindle | 44.6 to 45.3 | 35.1 |
| Run further ahead of longer blocks | No gain was shown, and the final runs were no better | 35.1 | 33.4 to 43.3 |

(Passes have since been [replaced](one-policy.md).)
Passes are a second policy beside gangs, used only for Spark over the page cache. That is a cost: the simulator and the lab do not
run them. They were tuned with Spark's default of reading same-host blocks from the files. The final table has
`spark.shuffle.readHostLocalDisk=false`, which had meanwhile become part of Foreflow's set-up. Gangs were not tried again with
that setting. The table is of commit 461718b7.

## What did not help

| Tried | Result |
|---|---|
| Runs of 2 MB when launches are out of order | 29.2 against 29.5, and the skewed join took 62.7 |
| Letting passed-over blocks keep 60% of the memory instead of 35% | 32.9 against 29.5, and the skewed join took 66.0 |
| Loading a 30 MB block whole before releasing it | 42.5 against 35.1 |
| Turning splicing off for 2.8 MB blocks | No difference |
| A smaller heap for the agent, to leave more for the cache | 12 MB of 185, and no difference in time |

Keeping the heads of the files during the map stage was not built, since the prototype did as well without: 13.9 against 14.6.

## The rival

Direct Spark was given its best read-ahead for each work, from one run at each size. These are reduce stages, but for the SQL and
the staggered jobs. Sizes below 512 kB were tried only on the spindle, where 128 kB took 100.6.

| Work | 512 kB | 1 MB | 2 MB | 4 MB |
|---|---|---|---|---|
| 100 kB blocks | **69.6** | 70.8 | 94.8 | 101.7 |
| 2.8 MB blocks | 31.4 | 28.5 | 28.5 | **25.3** |
| Three jobs at once | 122.4 | 134.7 | **100.2** | 105.7 |
| Three staggered jobs | About 106 | **89.2** | 91.8 | |
| Join, aggregate and sort | 157 | **152.2** | Over 200 | Over 200 |
| Skewed join | 95 | **74.7** | 85 | 85.8 |
| Reducers out of order | 175.6 | **163.0** | Cut off at 120 | |
| Spindle, 100 kB blocks | 41.1 | **35.3** | 71.3 | 72.5 |
| Spindle, 30 MB blocks | 42.9 | 33.0 | **32.6** | 37.9 |
| The same, with firmware that does not read ahead | | 74.9 | 50.4 | **40.5** |
| Three spindles, 100 kB blocks | **24.8** | 31.3 | 35.7 | |

## Jobs that it had not seen

These were written after the main rounds of tuning. The times are their first runs, whole, with all of Spark's defaults. `read-twice` had
run once before, in 26.3, but Spark had pruned its payload, so the job was corrected.

| Work | Direct, at 1 MB | Foreflow | Floor |
|---|---|---|---|
| `window` | 66.4 | 30.7 | 11.1 |
| `two-joins` | About 126 | 54.3 | 17.6 |
| `read-twice` | Cut off at 200 | 53.3 | 29.9 |
| `tiny-blocks`, with Kryo and blocks of 11 kB | 126.7 | 83.2 | 10.9 |
| `mixed` | Stopped unfinished | Cut off at 150 | |

In `mixed`, the worker that was looked at read nearly nothing before the cut: the time went into the map stages.
