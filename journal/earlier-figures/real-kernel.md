# The proxy on separate machines

These figures are of release 0.2.0's proxy. Their rival had only 8 threads in its shuffle service, so **they overstate the gain**. [The manual](0.3/real-kernel.md) has today's.

## The rig

There were six workers of 4 cores and a master, all virtual machines. Each worker wrote about 1.6 GB of map output, or 2.9 GB for the
largest blocks, and had 650 MB for its page cache. The agent and its supervisor took about 180 MB of that. Each disk was either a virtual
one capped at 150 operations and 120 MiB a second, or a [spindle](../../lab/spindle/README.md), which is a block device with a spinning
disk's timing. No real spinning disk was measured.

- **Direct** is Spark alone, at the `read_ahead_kb` that [was best for that work](../../journal/page-cache.md#the-rival).
- **Foreflow** has its default settings, one controller, and Linux's default read-ahead of 128 kB. Spark needs no added setting.
- **The floor** is the time in which the busiest worker's disks could read its share of the shuffles once. It leaves out writing and
  computing, and a run can beat it a little because some bytes are still cached.

In the first table both contenders have `spark.shuffle.sort.bypassMergeThreshold=0`, and the jobs outside SQL use Kryo. Every
answer was right, and no task failed. [The benchmark](../../lab/real-kernel/README.md) says how to repeat the runs.

## Results

These runs are of commit b07fd215. The contenders took turns three times. Times are in seconds, and the gain is the ratio of the medians. The figure for no controller is one run.

| Work | Timed | Read-ahead | Direct | Foreflow | Gain | No controller | Floor | Whole job, direct / Foreflow |
|---|---|---|---|---|---|---|---|---|
| 100 kB blocks | Reduce stage | 512 kB | 72.2, 67.1, 67.3 | 13.3, 13.3, 13.3 | **5.1** | 13.0 | 13.1 | 86.1 / 33.1 |
| 2.8 MB blocks | Reduce stage | 4 MB | 25.0, 25.9, 25.1 | 20.0, 14.7, 17.9 | **1.4** | 17.0 | 12.8 | 39.1 / 32.2 |
| Three jobs at once | Reduce stage | 2 MB | 94.7, 99.7, 84.1 | 16.8, 16.7, 17.2 | **5.6** | 16.7 | 13.2 | 115.1 / 41.0 |
| Three staggered jobs | Whole | 1 MB | 92.5, 89.9, 85.4 | 42.9, 26.8, 32.2 | **2.8** | | 13.1 | |
| SQL: join, aggregate and sort | Whole | 1 MB | Cut off at 240, 136.1, 129.2 | 55.5, 52.6, 50.1 | **2.6** | 50.8 | 21.7 | |
| SQL: skewed join | Whole | 1 MB | 68.6, 108.6, 144.2 | 41.5, 40.6, 38.4 | **2.7** | 46.9 | 13.9 | |
| Reducers launched out of order | Reduce stage | 1 MB | 194.1, 202.4, 171.2 | 28.1, 29.3, 29.7 | **6.6** | 34.3 | 13.6 | 212.3 / 48.9 |
| Spindle, 100 kB blocks | Reduce stage | 1 MB | 46.1, 44.0, 45.0 | 17.4, 31.5, 17.0 | **2.6** | 16.3 | 11.0 | 55.2 / 28.5 |
| Three spindles, agent as another user | Reduce stage | 512 kB | 30.4, 27.8, 26.4 | 10.5, 18.3, 20.0 | **1.5** | 13.2 | 3.8 | 35.0 / 26.2 |
| The same, on other machines | Reduce stage | 512 kB | 24.8, 22.0, 27.1 | 11.0, 10.5, 12.2 | **2.3** | | 3.7 | 32.1 / 18.7 |
| Everything cached, [eight runs each](proxy.md#a-job-whose-data-is-all-cached) | Whole | 128 kB | 13.1 (12.3 to 15.9) | 14.3 (13.8 to 14.7) | 0.92 | | | |

- **The SQL jobs vary most.** On six hosts, one often has a fifth of some reducers' input by chance. Spark then holds those reducers back for
  it, and launches them out of order. Against direct Spark's best run, the skewed join gains 1.7 times. About 20 s of each SQL job go into its maps.
- **The controller makes little difference here.** Memory mostly [holds all that running reducers need](../../docs/internals/read-ahead.md#when-memory-has-room), so gangs
  seldom wait for their turn.
- **With three spindles the processors set the pace**, since they also emulate the disks. In the first two spindle rows, the hypervisor took a ninth
  of one worker's processor time, and that worker held up the runs of 31.5, 18.3 and 20.0 s. On other machines Foreflow took 15.8 to 16.2 s
  with one spindle.
- **Out of order**, the disks read 1.6 times the data, because memory cannot keep all that Spark has skipped.

Jobs that were written after the tuning [gained two to four times](../../journal/one-policy.md#jobs-that-it-had-not-seen), but for a thousand tiny shuffles
in a row. Blocks of 11 kB remain [four to six times above the floor](../../journal/one-policy.md#the-outliers).

## The map stage

These jobs have all of Spark's defaults, on the capped disks. Most of their time goes into the scratch files of Spark's writer for 200
partitions or fewer, which the agent [keeps the kernel from writing again and again](../../docs/internals/map-stage.md). Times are of the whole job, and the
contenders took turns.

| Work | Direct, at 1 MB | Foreflow | Gain |
|---|---|---|---|
| SQL: join, aggregate and sort | 577, 542 | 302, 304, 290 | **1.9** |
| SQL: skewed join | 416, 437 | 201, 210, 180 | **2.1** |
| Three different jobs, staggered (`mixed`) | 195 | 100 | **2.0** |

The benchmark's works are `join-aggregate-sort-defaults`, `skewed-join-defaults` and `mixed`, with `--limit 900`.
Foreflow's runs are of builds from be8d509a to e691e5d1. The first run of the join, and the first two of the skewed join, did not yet write
the oldest scratch files first. The agent used 29 to 40 s of processor time on each worker in the SQL jobs.

## Long blocks

Each worker has a spindle, and four maps of 720 MB that spill. Blocks average 30 MB, and the largest reducer's are 62 MB. These runs are of
commit b07fd215. Foreflow, at a read-ahead of 128 kB, is level with direct Spark within the runs' spread.

| Firmware | Direct's read-ahead | Reduce stage, direct | Foreflow | Whole job, direct | Foreflow |
|---|---|---|---|---|---|
| Usual | 2 MB | 34.2, 37.1, 36.6 | 34.3, 35.7, 35.2 | 100.6, 103.8, 103.6 | 103.4, 104.0, 103.9 |
| One that does not read ahead | 4 MB | 39.3, 44.5, 31.8 | 33.3, 33.4, 39.2 | 105.4, 110.8, 98.0 | 103.2, 102.7, 107.9 |

## Where it gains nothing, or loses

**Spark's default writer is still slow.** The SQL jobs above take four to six times as long as they do with
`spark.shuffle.sort.bypassMergeThreshold=0`, so set that where you can, with or without Foreflow. On the spindle the agent gains nothing for
that writer. One worker's maps took 42 s with its early writes, and 41 to 44 s without. Its own memory costs more there, because it lowers the
kernel's limits on dirty pages by a third. In one pair of runs the same maps took 40 s beside an agent, and 31 s without.

**Long blocks gain little.** A large kernel read-ahead already reads them well, and on this rig the network sets their pace. The disks
could end the reduce stage in 19.3 s. But one connection between two workers carried only 41 to 103 MB/s, and the largest reducer fetches
1.25 GB one block at a time.

**Spills, if the agent runs as another user.** It then [cannot follow a merge](../../docs/internals/map-stage.md#spills). With no help at a read-ahead of 128 kB,
the maps of 720 MB took 74 s instead of 67, or 96 s instead of 68 with the poorer firmware.

**Everything cached.** The agent causes no disk read, but it [takes processor time from the job](proxy.md#a-job-whose-data-is-all-cached).
