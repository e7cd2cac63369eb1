# What the fixes after 0.3.0 cost

Release 0.3.0 is commit f8a86fc8. It and a later commit ran in turn, three times each with no warm-up, and every run is listed in order. Unless a section says otherwise, the virtual machine had 32 vCPUs
of an AMD EPYC, 128 GiB and OpenJDK 17.0.15. It ran nothing else, but its host had other tenants. Each commit was built with:

    ./mvnw -q -B -T1C -Dquick -DskipTests package

## Leases and small blocks

    timeout 65 ./foreflow bench storm --reducers-per-s 480 --repeat 5 --out out/storm
    ./foreflow simulate scenarios/lab-small-blocks.yaml --policy foreflow

[The benchmark's page](../lab/harness/storm-benchmark.md) defines the terms. The limit of 65 s was too tight: it cut off the first storm run of f8a86fc8, which left no report.

| | f8a86fc8 | 2cc118c1 |
|---|---|---|
| A reducer is placed, p50 in ms | cut off, 15.1, 14.0 | 14.9, 13.8, 16.6 |
| The same, p99 | cut off, 446, 80 | 450, 96, **1,137** |
| Its large blocks are acknowledged, p50 in ms | cut off, 21.6, 22.2 | 20.6, 21.0, 25.7 |
| The same, p99 | cut off, 209, 140 | 244, 174, **909** |
| A storm's fetch is placed and acknowledged, p50 in ms | cut off, 42.7, 41.6 | 43.2, 41.0, **54.2** |
| The same, p99 | cut off, 660, 343 | 228, 351, **914** |
| Lapses | at least 302, 2,531, 95 | 2,912, 125, **4,294** |
| The load generator's lag, p99 in ms | cut off, 95, 34 | 113, 44, 345 |
| The leader's busy cores | cut off, 2.34, 2.38 | 2.30, 2.27, 2.47 |
| The simulated night's makespan in s | 24.2, 24.2, 24.2 | 24.2, 24.2, 24.2 |
| The vCPUs waited for the host, in s over both commands | 2.9, 0.9, 2.0 | 4.9, 0.9, 57.0 |

The storms' p50s are level, except in the last run of 2cc118c1. That run was the worst in every figure of the storm, and its vCPUs waited 57 s for the host, which may explain it.
Lapses and the reducers' tails were higher at 2cc118c1. But lapses vary over twentyfold at either commit, and follow the load generator's lag, so these runs
neither show nor rule out a cost in the tail. No finished run had a refusal, an election or a failed check.

The simulated night delivered 62.3 GB in every run. A simulation reads no byte, so it does not show that answers are right.

## The way of a fetch, and storms with no night

    ./foreflow bench datapath --each 2s --repeat 1
    ./foreflow bench storm --repeat 5 --out out/storm

These ran on a second machine of that size, whose host was much busier. [The data path's page](earlier-figures/0.3/datapath.md) describes the loads, all of cached files.

| | f8a86fc8 | 06b4b48c |
|---|---|---|
| 8 MB blocks with the hook, GB/s | 12.59, 13.40, 14.44 | **4.59**, 12.00, 14.82 |
| The plain server in the same run | 13.37, 10.72, 14.58 | **5.59**, 11.42, 13.57 |
| 100 kB blocks with the hook, GB/s | 7.49, 9.35, 9.96 | **2.57**, 10.63, 8.86 |
| The plain server | 7.51, 6.91, 8.85 | **2.64**, 10.64, 8.77 |
| 10 kB blocks with the hook, thousands a second | 127, **48**, 108 | **69**, 118, 122 |
| The plain server | 136, 108, 134 | **40**, 129, 134 |
| One fetch at a time with the hook, median in ms | 0.319, 0.389, 0.324 | **0.841**, 0.350, 0.375 |
| The plain server | 0.359, 0.428, 0.356 | **1.041**, 0.365, 0.419 |
| The agent's peak resident memory in MB | 130, 130, 130 | 125, 133, 130 |
| A storm's fetch is placed and acknowledged, p50 in ms | 36.9, 40.2, 37.2 | 41.2, 33.2, 39.1 |
| The same, p99 | 58, 83, 52 | 63, 51, 51 |
| Lapses | 0, 0, 0 | 0, 0, 0 |
| The vCPUs waited for the host, in s over both commands | 49, 175, 53 | **588**, 34, 26 |

No clear cost shows, but these runs are too noisy to rule out one of a tenth. With the hook, the median for 8 MB blocks is 10% lower, and that for one fetch is 16% longer.
The plain server, which no fix touches, moved as much: 15% and 17%. The first run of 06b4b48c was slow on both servers, and its vCPUs waited longest.
Every command exited with 0, and no storm had a refusal or an election.

## Leadership, relays and levelling

    ./foreflow bench storm --reducers-per-s 480 --repeat 5 --fault kill --out out/storm

| | 6c90e239 | ce4a5404 |
|---|---|---|
| The busiest link over the least possible | 1.032, 1.028, 1.031 | 1.010, 1.008, 1.012 |
| The same, had transfers been hashed | 1.016, 1.018, 1.014 | 1.012, 1.017, 1.018 |
| A reducer is placed, p50 in ms | 13.3, 14.8, 14.1 | 14.2, 14.5, 15.4 |
| The same, p99, which includes the failover | 386, 325, 429 | 353, 405, 383 |
| A storm's fetch is placed and acknowledged, p50 in ms | 44, **102**, 49 | 50, 46, 44 |
| The same, p99 | 441, 434, 487 | 436, 443, **548** |
| All have fallen back after the kill, in ms | 148, 161, 151 | 162, 151, 156 |
| All is placed again, in ms | 429, 366, 472 | 387, 442, 427 |
| Lapses, of which the kill explains 2,464 | 2,706, 2,470, 2,511 | 2,563, 3,067, **3,232** |
| The load generator's longest lag in ms | 53, 52, 95 | 48, 86, 78 |
| The leader's busy cores | 2.27, 2.32, 2.34 | 2.50, 2.46, 2.53 |
| The vCPUs waited for the host, in s | 4.6, 1.5, 3.8 | 5.3, 4.0, 57.7 |

The leader uses 8% more processor time, in every run. Two runs of three had several hundred more lapses. Each run had one election, and no failed check.

## Small blocks, a cached Spark job and a night with tables

These ran on a fresh machine of the same size. Each commit was built by `./foreflow --version` and `lab/real-kernel/kit.sh KIT`, and each run was:

    ./foreflow bench datapath --load single,small --each 2s --repeat 1
    KIT/benchmark.py --hosts 6 --scale 2 --spindle-mb 6000 --repeat 1 --limit 150 --disk DIR cached/foreflow night-1/foreflow

[The benchmark's page](../lab/real-kernel/README.md) describes the rig. The cached job shuffles 9.6 GB, and the night's tables are a quarter of their usual size.

| | f8a86fc8 | 907b1219 |
|---|---|---|
| 10 kB blocks with the hook, thousands a second | **64**, 139, 135 | 138, 132, 139 |
| The plain server | **67**, 142, 141 | 145, 134, 144 |
| The agent's cores under that load | 0.42, 0.63, 0.63 | 0.77, 0.72, 0.78 |
| One fetch at a time with the hook, median in ms | **0.612**, 0.334, 0.335 | 0.338, 0.381, 0.334 |
| The plain server | **0.661**, 0.388, 0.402 | 0.362, 0.399, 0.346 |
| One fetch at a time with the hook, p99 in ms | **3.61**, 1.19, 1.14 | 1.54, 1.67, 1.40 |
| The plain server | **3.66**, 2.28, 2.54 | 1.24, 1.58, 2.13 |
| The cached job in s | **10.5**, 6.7, 6.4 | **8.7**, 7.2, 6.6 |
| An agent's processor time for it, in s | 1.9, 1.4, 1.4 | 1.7, 1.7, 1.5 |
| The night's makespan in s | 50.8, 46.0, 44.5 | 50.5, 46.4, 44.7 |
| Its mean job in s | 10.9, 10.4, 9.9 | 11.2, 10.1, 9.7 |
| Its tiny jobs in s | 2.5, 2.1, 1.7 | 2.4, 1.9, 1.8 |
| A fetch, p99 in s | 0.19, 0.17, 0.16 | 0.23, 0.15, 0.16 |
| Read from disk in GB, where tasks need 10.3 | 4.5, 4.5, 4.4 | 4.5, 4.6, 4.5 |
| The mean disk read in kB | 400, 403, 400 | 381, 382, 376 |
| A disk seeks, in s | 4, 4, 4 | 4, 5, 5 |
| An agent's processor time for the night, in s | 5.3, 5.1, 4.8 | 6.0, 5.6, 5.4 |
| The vCPUs waited for the host, in s over both commands | **549**, 4, 4 | 16, 25, 22 |

By the medians, small blocks and single fetches are level, the night takes 1% longer and the cached job 7% longer. All are within the range of f8a86fc8's runs.
But that range owes much to its first run, which had a busy host and also made the tables. In the other two turns the cached job took 7% and 3% longer, so a cost of that size is possible.
In those turns a single fetch's p99 was longer too, and the vCPUs waited more at 907b1219.

The agent uses more processor time: 22% more for small blocks, and 10% more in the night. The night's disk reads are 5% smaller.
Its disks were only about a third busy, so this night would hide a cost in seeks. Every answer was right, and no task failed.

## MapReduce on a slow disk

    make -C lab/spindle
    KEEP=1 OLD=$PWD MAPS=10 REDUCERS=16 SLOTS=4 MEGABYTES=300 DISK=rate_mb=20 MEMORY=30MB experiments/hadoop-hook/jobs.sh hook

[This rig](../experiments/hadoop-hook/README.md) sorts in a real NodeManager on a spindle. **It ran on a busy machine**, on four cores of its own, at loads of 38 to 68.
The job's time runs from the creation of `job.log` to `ended_millis` in `result`.

| Seconds | f8a86fc8 | 907b1219 |
|---|---|---|
| The job | 51.8, 49.1, 47.5 | 49.8, 51.5, 49.2 |
| Its slowest reducer | 12.2, 12.1, 12.8 | 11.4, 11.5, 12.4 |
| Fetching, summed over the reducers | 40.8, 36.2, 41.5 | 36.1, 45.0, 43.0 |

By the medians the job takes 1% longer and its fetching 5% longer, and the runs of either commit differ by more. Every sort was right, and no fetch or task failed.

## Small blocks and the cached job again

The same two commands ran without the night, on a fresh machine of the same size.

| | f8a86fc8 | 9a72531b |
|---|---|---|
| 10 kB blocks with the hook, thousands a second | **103**, 147, 132 | 140, 131, 140 |
| The plain server | 133, 150, 130 | 147, 129, 147 |
| The agent's cores under that load | 0.52, 0.65, 0.64 | 0.75, 0.73, 0.73 |
| One fetch at a time with the hook, median in ms | 0.422, 0.324, 0.372 | 0.353, 0.370, 0.351 |
| The same, p99 | 1.30, 1.15, 1.46 | 1.52, 1.54, 1.42 |
| The cached job in s | **9.9**, 8.4, 6.9 | 7.1, 8.5, 7.0 |
| An agent's processor time for it, in s | 1.6, 1.5, 1.6 | 1.6, 1.8, 1.6 |
| The vCPUs waited for the host, in s | 53, 1, 13 | 1, 24, 1 |

By the medians, the agent uses 14% more processor time for small blocks, and a single fetch's p99 is 17% longer. No other cost shows, but the job's runs differ too much to rule out one of a tenth.

## Leases, and the limit on a plan's shuffles

    ./foreflow bench storm --reducers-per-s 480 --repeat 3 --fault kill --spread 1s

The first commit is the earliest whose load generator does not stall. All six runs were valid.

| | 2edad8c6 | 5c6ac8ad |
|---|---|---|
| A fetch is answered before the kill, p99 in ms | 24.1, 22.2, 21.5 | 22.7, 21.7, 22.1 |
| A reducer is placed before the kill, p99 in ms | 28.1, 25.8, 23.3 | 24.0, 22.1, 25.6 |
| All have fallen back, in ms | 160, 153, 155 | 155, 155, 155 |
| All is placed again, in ms | 402, 383, 378 | 397, **419**, 362 |
| Lapses that no fault explains | 0, 0, 0 | 0, 0, 0 |
| The busiest link over the least possible, with the kill | 1.006, 1.005, 1.007 | 1.006, **1.010**, 1.003 |
| The leader's busy cores | 2.71, 2.63, 2.54 | 2.79, 2.46, 2.57 |

No cost shows. Nor does it for the later fixes to relays and tenants, by the same command. All six runs were valid.

| | 4cb2564e | 230e7419 |
|---|---|---|
| A fetch is answered before the kill, p99 in ms | 21.7, 22.0, 22.0 | 20.5, 21.1, 20.8 |
| A reducer is placed before the kill, p99 in ms | 31.9, 21.4, 34.2 | 26.0, 24.7, 26.3 |
| All have fallen back, in ms | 149, 154, 156 | 147, **162**, 160 |
| All is placed again, in ms | 358, 383, 383 | 371, 378, 348 |
| Lapses that no fault explains | 0, 0, 0 | 0, 0, 0 |
| The busiest link over the least possible, with the kill | 1.003, 1.004, 1.004 | 1.003, 1.003, 1.003 |
| The leader's busy cores | 2.45, 2.47, 2.55 | 2.31, 2.53, 2.49 |

## The way of a fetch, with the later fixes

These are the two commands for small blocks and the cached job again. The host was busy, and one run of the first [failed](bugs/datapath-bench-meets-ended-thread.md).

| | f8a86fc8 | 5bffad53 |
|---|---|---|
| 10 kB blocks with the hook, thousands a second | 115, **99**, 133 | 113, failed, 144 |
| The plain server | 117, 127, 128 | 109, failed, 145 |
| The agent's cores under that load | 0.62, 0.69, 0.68 | 0.73, failed, 0.77 |
| One fetch at a time with the hook, median in ms | 0.644, 0.452, 0.481 | 0.529, failed, 0.396 |
| The same, p99 | 3.64, 2.12, 2.22 | 2.29, failed, 1.68 |
| The cached job in s | **11.9**, 9.0, 6.7 | **10.3**, 8.6, 7.1 |
| An agent's processor time for it, in s | 2.1, 2.0, 1.5 | 2.4, 2.0, 1.7 |
| The vCPUs waited for the host, in s | 27, 103, 8 | 64, 48, 2 |

The agent uses about a tenth more processor time for small blocks. No other cost shows, but the runs are too noisy to rule out one of a fifth. Nothing was dropped from the cache in these runs.

## Two cores

    taskset -c 0,1 ./foreflow bench datapath --load small --each 2s --repeat 3

Each commit ran five times, and each figure is the mean of a run's three rounds. The servers are still being compiled throughout, and share the cores with the client and the agent.

| | f8a86fc8 | 4cb2564e |
|---|---|---|
| 10 kB blocks with the hook, thousands a second | 8.4, 10.0, 10.0, 8.2, 11.9 | 6.6, 6.0, 5.7, 6.4, 7.5 |
| The plain server | 11.8, 10.9, 10.0, 11.8, 12.9 | 9.8, 8.4, 9.8, 9.1, 8.1 |
| The first over the second | 0.72, 0.92, 1.00, 0.70, 0.92 | 0.68, 0.71, 0.59, 0.71, 0.92 |

By the medians, the hooked server is 36% slower than with 0.3.0. The plain one, which no fix touches, is 23% slower, and the cause of that is not known.
Three more runs of six rounds, on a fresh machine, did not repeat the loss at the start: the first three rounds gave 5.9, 11.8 and 12.5 thousand with the hook of 0.3.0, and 11.0, 12.4 and 11.0 with the new one.
Their last three gave 13.4, 20.3 and 21.1 against 17.0, 16.7 and 17.6. In the first round of all eight runs, the new hook had 39 to 94% of the plain server's rate.

## Not measured

- Fetches after 5bffad53, leases after 230e7419, tables and MapReduce after 907b1219, and large blocks after 06b4b48c.
- Fetches with marks, and drops from the cache.
- The night with tables at its full size, where the disks set the pace, and simulated nights of 240 hosts or more.
- Tez, the demo, and MapReduce on an idle machine or with small blocks.
- Physical disks, kernel routers, and separate machines.
- Joining, and storms on 10,000 hosts.
