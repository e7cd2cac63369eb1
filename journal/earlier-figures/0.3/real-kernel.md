# Spark on separate machines

These runs race single jobs of unmodified Spark 4, with and without Foreflow, on real kernels and a real network. A query whose shuffles do not fit in memory ends 1.5 times as soon.
A job whose data is all cached has nothing to gain. [A whole night](../../../docs/performance/night.md) is measured separately.

## The rig

There were six workers of 4 cores and a master, all virtual machines that shared their processors with other tenants. For the query, each worker had 650 MB for its page cache and its agent together.
Each disk was a [spindle](../../../lab/spindle/README.md), which is a block device with a spinning disk's timing. No real spinning disk was measured.

- **Direct** is Spark alone, with 32 threads in its shuffle service. Its `read_ahead_kb` is 1024, which [a search](../../page-cache.md#the-rival) found best.
- **Foreflow** is the archive of commit 1648b4e3, with its default settings, one controller, and Linux's default read-ahead of 128 kB.
- **0.2.0** is that release, whose agent was a proxy. **763686c** is [the first agent](../../../experiments/first-agent/README.md), given 300 MB and not tuned.
- **The floor** is the time in which the busiest worker's disk could read its share of the shuffles once. It leaves out writing and computing, and some bytes are still cached.

All have the same settings of Spark. Those include `spark.shuffle.sort.bypassMergeThreshold=0`, Kryo outside SQL, and no wait for locality. [The benchmark](../../../lab/real-kernel/README.md) says how to repeat a row:

    benchmark.py --master m --workers w1,w2,w3,w4,w5,w6 --disk DIR --spindles 1 join-aggregate-sort/direct,foreflow,foreflow@old

## Results

The contenders took turns. Times are of each whole job, in seconds, and the gain is the ratio of the medians. Every answer was right, and no task failed.

| Work | Direct | Foreflow | Gain | 0.2.0 | 763686c | Floor |
|---|---|---|---|---|---|---|
| SQL (`join-aggregate-sort`) | 58.4, 59.9, 80.0 | 39.3, 36.9, 42.1 | **1.5** | 41.5, 40.7, 45.7 | 169.4, 161.5, 173.6 | 17 |
| 100 kB blocks, all cached (`cached`) | 10.9, 13.1, 17.6 | 12.5, 13.1, 14.8 | 1.00 | | | |

For the query, an agent took about 71 MB and 8 s of processor time. **The cached runs differ too much to show a loss of a tenth,** which steadier runs of
[an earlier build](../first-hook.md#results) did show.

Reduce stages with blocks of 11 kB to 30 MB, encryption, and executors with no shuffle service were measured only with that build.

## The map stage

With all of Spark's defaults, on disks that are capped in operations, most of a SQL job's time goes into the scratch files of Spark's writer for 200 partitions or fewer. The agent
[keeps the kernel from writing them again and again](../../../docs/internals/map-stage.md), with which [an earlier build](../first-hook.md#the-map-stage) halved that job's time.

That is still several times what the job takes with `spark.shuffle.sort.bypassMergeThreshold=0`, so set that where you can, with or without Foreflow. On a spindle the agent gains nothing for that writer.

## Where it gains little, or loses

- **Everything cached.** The agent causes no disk read, but it and the hook [take processor time](datapath.md) from a job that keeps all four cores busy. That is most while the agent and the service are newly started, as in every run above.
- **Long blocks.** A large kernel read-ahead already reads them well, and on this rig the network sets their pace.
- **A killed agent, on a disk that is limited in operations.** The disk gives almost nothing during a restart, and then takes some seconds to regain its speed.
- **A kernel that reclaims idle memory by address**, as DAMON does on these machines. It leaves holes in cached files, and each costs an operation.
- **Spills, if the agent runs as another user.** It then [cannot follow a merge](../../../docs/internals/map-stage.md#spills).
