# One order for a disk

**Problem.** On [the warehouse night](../docs/performance/night.md) Foreflow took 134 s and tuned Spark 156, where the floor is 89. A disk transferred for 81 s, sought for 31 and idled for 22.
Scans and shuffles each queued their own work with the kernel, 1.5 s in all, and a small job waited behind it.

**Decision.** Each device has one queue, in which smaller jobs are due sooner, and the kernel gets slices of it. The cache keeps the head of every new output.
The agent writes large files itself, and holds scans while writes are behind. [The manual](../docs/internals/page-cache.md#one-order-for-each-disk) has the rules.

Figures are seconds, as makespan / mean job / tiny jobs, and each is **one run of seed 1**. Runs of one build differ by up to 10 s, so only large differences count, and most rules were never measured alone.

## The questions for separate machines

Since tables were scheduled, the night had run only on one machine, where six workers share a page cache and the disks are limited by seeks. One machine cannot give each worker
its own kernel, or a disk that is capped in operations. **On such workers, what are the rival's best settings, what holds Foreflow back, and do one shallow queue and cached heads of map outputs cure it?**
The smallest rig that answers it is the night's own: a master and six workers.

After the changes below, one more for the same rig: **does the finished build beat that rival there, on a seed that was not tuned on, and do single shuffles keep their gains?**
The manual has that answer. This is the first.

| On disks capped at 150 reads, 150 writes and 120 MiB a second | 800 MB | Read, GB | 2,000 MB | Read, GB |
|---|---|---|---|---|
| Direct, with 2 MB of read-ahead and 128 server threads | **158 / 37.3 / 3.8** | 42.4 | | |
| Direct, 4 MB and 128 | 200 / 45.9 / 3.9 | 50.5 | | |
| Direct, 4 MB and 32 | 191 / 45.7 / 3.2 | 53.6 | 122 / 30.4 / 4.0 | 31.7 |
| Foreflow before, at e7be228b | 158 / 45.3 / 5.8 | 42.1 | 127 / 31.9 / 5.4 | 24.7 |
| One shallow queue, and heads | 145 / 37.3 / 4.3 | 40.0 | 125 / 33.0 / 5.5 | 23.1 |
| That, and trailing | 153 / 39.5 / 4.5 | 40.4 | | |
| That, with a queue of 0.2 s and no pauses | 137 / 35.6 / 5.4 | 37.8 | | |

So the old build gained nothing there, and its mean job was a fifth longer. With 2,000 MB this night's shuffles nearly fit, the cores are over 80% busy, and the agent's own 21 s of processor time decide the race.

Traces of the agents' loads and of [the block layer](../experiments/one-order/README.md) showed that the mean disk was half idle. **One host at a time was out of operations, and every stage waited for it.**

| Cause | Evidence | Change |
|---|---|---|
| Unwritten pages took the whole cache | 575 MB of 576, on five hosts in the first 20 s, and again later. We infer that Linux still went by the dirty limit from before the memory was taken. The agent's share fell to 0, it let every fetch go, and a stage stood still for 5 s | Dirty pages count for half of the memory at most, and long scans wait while the limit is exceeded |
| A stage of one job was taken for a second read of another's shuffle | Spark's fair scheduler leaves a host's slots with one job for long. Hosts loaded 1,452 MB of a shuffle of 1,028, and 784 of 466 | Requests bind a new stage only if they can begin a read, and no read is over before 85% of its reducers have started |
| Each pass of the kernel's flusher writes every dirty directory and inode | 7,000 writes a host, against 4,300 for all the data. That file system has no journal | The agent starts large files' writes as they close. The flusher's passes were not counted again |
| Waiting for a run read its evicted pages 64 kB at a time | Spells of 150 reads a second, of 62 kB | They are advised again first |
| Heads came back full of holes | Spells of 150 reads a second, of 15 kB. The prototype left heads inactive while all seemed cached | Heads are made active from 4% of the memory, and pieces with holes are read whole |

Tiny jobs there mostly wait for a core: 42 to 68 s of their tasks' time, against 7 to 20 for tables. A contender that keeps the cores busier slows them, and no order of the disk helps.

## Where a spindle's seeks go

A trace of every request, on [the small rig](scans.md#where-the-seeks-went), showed that most of the shuffles' seeks are not the agent's. A task reads its own host's blocks straight from the files, and
a miss costs it about four reads, as Linux's read-ahead grows from 4 kB. Three tasks that get ahead of the runs pay ten seeks in each file, and leave the run in pieces. That happens at each stage's start, and at each new round of runs.

| Small rig | Seeking | Of that, shuffles' reads | Read of shuffles, MB | Tiny jobs |
|---|---|---|---|---|
| Before | 24 | 7.0 | 2,668 | 3.2 |
| One queue of 70 ms, which pauses for short reads | 31 | 9.8 | 2,459 | 2.6 |
| And heads | 29 | 9.5 | 2,202 | 2.9 |
| And shuffles due four times as soon | 29 | 9.7 | 2,253 | 2.1 |

That rig has no active list, so it evicts heads. Its makespans were 108 to 113 s on a busy machine, and rank nothing.

**My first guess was wrong: a shallow queue loses.** It lets those tasks pass the runs. Nor does it make short reads quick on a spindle: they still took 170 ms, against 190 to 240 with
a deep queue, probably because they wait for the drive's cached writes.

| Six workers on spindles, with heads | | Seeking | Of that, shuffles' reads | Read, GB |
|---|---|---|---|---|
| A queue of 0.14 s, and shuffles always first | 141 / 36.6 / 3.9 | 37 | 13.9 | 34.9 |
| 0.28 s, and shuffles due twice as soon | 127 / 32.7 / 4.1 | 32 | 11.5 | 35.0 |
| That, with outputs written at once, tables dropped sooner, and more queued ahead | 132 / 33.2 / 4.5 | 31 | 9.1 | 33.7 |

Four more runs, which would have given the old build, heads and trailing by themselves, were lost to a time limit. The build takes the last row, but keeps only two slices of a *scan* with the kernel,
since its reader can be held. With four, an application that the controller puts first gained 2% in a simulated chain, where it must gain 15%.

**One queue brought a fault of its own.** A shuffle's run waited behind every scan that was due earlier: 38 s behind 100 of them, and half an hour on a disk of 4 MB/s. A scan's turn now ends after
half a second, and scans beyond eight are due later.

**Heads gain most with tiny blocks.** `roomy-tiny-blocks` now reads half of its bytes from the disk, and took 30.4 to 31.2 s where it had taken 38 to 60. On capped disks `small-blocks` took 12.5 s, but 27.4 as a benchmark's first run.
In that run unwritten pages had pushed every head out, and two hosts had nearly a fifth of the outputs each.

**Trailing** holds one fetch of each reducer while the next round is read, so that no task starts beyond the runs. It showed no gain, and is [a patch](../experiments/one-order/README.md).

## What the older policies earn

Simulated makespans, as means of two seeds, with one part turned off.

| Without | `forty-hosts` | `waves-a` | `waves-c` | `small-blocks-mixed` | `sim-240-12-disks` |
|---|---|---|---|---|---|
| Nothing | 84.7 | 330 | 379 | 35.7 | 295 |
| Critical reducers | 85.1 | 331 | 378 | 35.7 | 336 |
| Neighbours | 89.1 | 336 | 389 | 36.7 | 295 |
| Queued fetches | 85.1 | 334 | 383 | 35.7 | 295 |
| The controller's turns for gangs | 84.7 | 337 | 377 | 35.7 | 295 |
| Leaving middling blocks out of gangs | 84.7 | 334 | 380 | 35.7 | 295 |
| Working ahead only at the busiest disks | 85.8 | 332 | 379 | 35.3 | 296 |
| **Memory reserved for other disks' earlier runs** | 84.7 | 321 | 393 | 35.5 | 295 |

`hadoop-disks` took 68.4 s in every case. The last part was removed, and that was a mistake: with 1 GB, `waves-b` then took 332 s, and 293 s once it was back. The four before it earn 2% at most here, but were made for Harrow and for hosts of 16 GB. Later we turned each off there, in single runs:

| Without | `waves-a`, 16 GB | `waves-c`, 16 GB | 283 random nights, geometric mean | The worst of those | |
|---|---|---|---|---|---|
| Nothing | 276 | 295 | | | |
| Queued fetches | 276 | 302 | +0.6% | +55% | Kept |
| The controller's turns for gangs | 279 | 310 | Not run | | Kept |
| Leaving middling blocks out of gangs | Not run | Not run | 0.0% | +2% | [Removed](../experiments/one-order/README.md) |
| Reading unasked blocks only at the busiest disks | 280 | 294 | -0.1% | +4% | Removed |
| Urgent fetches beyond a fast disk's limit | Not run | Not run | 0.0% | 0% | Kept, since `DiskGateTest` shows a fetch that needs it |

Harrow itself takes hours of processor time for each. [Its small copy](../experiments/foresight/small-harrow.py) ended at the same instant without the first, the second or the fourth, and none of its jobs has blocks small enough for gangs.
That copy took 6,701 s against a bound of 2,335, with 6,519 timeouts. Its blocks are three times Harrow's, so its disks pass the last limit. We did not look further.

## What is left

- **The end of the night.** Its last 35 s are two dependent jobs, which their cores and slots hold back. Only starting them sooner helps.
- **Uneven hosts.** One host had 44 of a shuffle's 128 files. Spark then launches reducers out of order, and each stray costs a seek in every file.
- **Small files.** Indexes, checksums and the file system's own blocks seek for about 7 s.
- **Spark's default writer** was not worked on.

**Not tried:** MGLRU, memory limits and several disks a host.
