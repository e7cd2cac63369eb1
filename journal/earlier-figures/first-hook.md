# The first hook on separate machines

These runs race single shuffles and queries of unmodified Spark 4, with and without Foreflow, on real kernels and a real network. When a shuffle does not fit in memory, its reduce stage
ends 2.3 times as soon with blocks of 100 kB, and 5 times with blocks of 11 kB. A job whose data is all cached loses a tenth or more while agents are new. [A whole night](../../docs/performance/night.md) is measured separately.

## The rig

There were six workers of 4 cores and a master, all virtual machines, of whose processors' time other tenants took up to 11%. Each worker wrote about 1.6 GB of map output, and had 650 MB
for its page cache and its agent together. With blocks of 11 kB those were 3.3 GB and 2,000 MB, and with blocks of 30 MB it wrote 2.9 GB. Each disk was either a [spindle](../../lab/spindle/README.md), which is a block
device with a spinning disk's timing, or a virtual disk **capped** at 150 operations and 120 MiB a second. No real spinning disk was measured.

- **Direct** is Spark alone, with 32 threads in its shuffle service. Its `read_ahead_kb` is 1024, or 4096 for blocks of 2.8 MB, as [an earlier search](../page-cache.md#the-rival) found best.
- **Foreflow** is commit f785f10f, with its default settings, one controller, and Linux's default read-ahead of 128 kB. **0.2.0** is that release, whose agent was a proxy.
- **The floor** is the time in which the busiest worker's disk could read its share of the shuffles once. It leaves out writing and computing, and some bytes are still cached.

All have the same settings of Spark. Those include `spark.shuffle.sort.bypassMergeThreshold=0`, Kryo outside SQL, and no wait for locality in SQL or the cached job. [The benchmark](../../lab/real-kernel/README.md) says how to repeat a row:

    benchmark.py --master m --workers w1,w2,w3,w4,w5,w6 --disk DIR --spindles 1 small-blocks/direct-1024,foreflow,foreflow@old

## Results

The contenders took turns. Times are in seconds, of each run, and the gain is the ratio of the medians. Every answer was right, and no task failed.

| Work | Disk | Timed | Direct | Foreflow | Gain | 0.2.0 | Floor |
|---|---|---|---|---|---|---|---|
| 11 kB blocks (`roomy-tiny-blocks`) | Capped | Reduce stage | 158, 174 | 31.0, 30.4, 31.2 | **5.4** | 113, 121 | 27 |
| 100 kB blocks (`small-blocks`) | Spindle | Reduce stage | 38.3, 39.4, 42.9 | 20.7, 15.0, 17.2 | **2.3** | 18.8, 15.8, 16.1 | 11 |
| The same, with no shuffle service (`no-service`) | Spindle | Reduce stage | 44.0, 39.3, 37.8 | 16.6, 18.5, 16.4 | **2.4** | | 11 |
| The same, with every agent killed once (`killed`) | Spindle | Reduce stage | | 18.5, 18.4, 18.2 | | | 11 |
| 2.8 MB blocks (`medium-blocks`) | Capped | Reduce stage | 20.0, 23.7, 22.5 | 13.1, 12.6 | **1.8** | 14.0, 14.4, 13.8 | 13 |
| 30 MB blocks (`large-blocks`) | Spindle | Reduce stage | Not run | 29.5, 27.7, 29.0 | | 32.7, 32.4, 24.6 | 19 |
| SQL (`join-aggregate-sort`) | Spindle | Whole | 65.5, 66.4, 78.0 | 43.0, 40.8, 46.5 | **1.5** | 45.4, 46.5, 41.3 | 17 |
| The same, encrypted (`encrypted-sql`) | Spindle | Whole | 80.5, 143, 107 | 51.0, 44.2, 60.3 | **2.1** | | 17 |
| Short queries, all cached (`short-queries`) | Spindle | Whole | 28.3, 28.4, 32.1 | 29.0, 30.4, 27.4 | 0.98 | | |
| 100 kB blocks, all cached (`cached`) | Spindle | Whole | 11.7, 11.5, 11.1, 10.6, 10.4, 11.4 | 13.1, 12.4, 12.1, 12.2, 10.7, 13.0 | 0.91 | | |

Foreflow's runs with 11 kB blocks are of commit 445dd4e3, on other machines of the same kind, and not in turn with the others.

An agent took 77 to 110 MB. It used 6 to 7 s of processor time for 100 kB blocks, 8 s for SQL and 21 s for 11 kB blocks.

## The map stage

With all of Spark's defaults, most of a SQL job's time on the capped disks goes into the scratch files of Spark's writer for 200 partitions or fewer. The agent
[keeps the kernel from writing them again and again](../../docs/internals/map-stage.md).

| Work, with `--limit 900` | Direct | Foreflow | Gain |
|---|---|---|---|
| `join-aggregate-sort-defaults` | 468, 486, 529 | 213, 262, 226 | **2.2** |

That is still several times what the job takes with `spark.shuffle.sort.bypassMergeThreshold=0`, so set that where you can, with or without Foreflow. On a spindle the agent gains nothing for that writer.

## Where it gains little, or loses

- **Everything cached.** The agent causes no disk read, but it and the hook take processor time from a job that keeps all four cores busy: [about 11%](../a-lighter-agent.md#where-a-cached-jobs-time-goes) while the agent and the
  service are newly started, as in every run above, and 4% later. On one fast machine, where the job takes 6.4 s, newly started ones made it 16% longer.
- **Long blocks.** A large kernel read-ahead already reads them well, and on this rig the network sets their pace: one connection carries 41 to 103 MB/s.
- **A killed agent, on a disk that is limited in operations.** The disk gives almost nothing during the 1 to 2 s of a restart, and then takes some seconds to regain its speed. On capped disks, at commit c3b45d1d,
  `killed` took 23.7, 14.9 and 15.8 s, and `small-blocks` 17.6, 11.4 and 11.7.
- **A kernel that reclaims idle memory by address**, as DAMON does on these machines. It leaves holes in cached files, and each costs an operation. That is the likely cause of the run of 59.7 s.
- **Spills, if the agent runs as another user.** It then [cannot follow a merge](../../docs/internals/map-stage.md#spills).
