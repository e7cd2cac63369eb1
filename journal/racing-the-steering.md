# Racing the steering

**Problem.** Steering has four parts: tasks' files, a DataNode's volumes, and in the NameNode the replica to read and a new block's hosts. Each had been tested alone, but none had run in a full night.
All runs are of [the site's night](site-night.md) on one idle machine of 32 cores. Times are in seconds.

**Decision.** All four are on by default. The NameNode's parts cost nothing that could be seen, and relieve the slow disk when it matters most.

## The first look

Seed 54, at c3982f7f with the one-reader core, one run each. Every answer was right. In the steered `healthy` run the spindles' backing files were late, so its time is not valid.

| Conditions | Steered | Makespan | Mean job | Tiny jobs | Slowest fetch |
|---|---|---|---|---|---|
| `slow-disk` | Spark alone | 175.8 | 43.6 | 5.2 | 48 |
| | Nothing | 164.2 | 40.6 | 6.6 | 54 |
| | Tasks' files and volumes | 136.8 | 33.4 | 6.5 | 10 |
| | Everything | 166.1 | 42.5 | 5.6 | 45 |
| `healthy` | Nothing | 135.9 | 32.0 | 6.0 | 10 |
| | Everything | 132.5 | 33.2 | 6.3 | 6 |

**Steering new files is not enough.** The disk turns slow at 15 s, in the middle of the night's largest map stage, so part of that shuffle is already there. In the run of 166 s, its reduce stage took 78 s against 28 when healthy,
with one disk always busy and the rest half idle. That led to [steering on suspicion](disk-shares.md) and to [serving a slow disk first](slow-disks-first.md).

**A wrong guess** was that the NameNode's parts had caused that run's loss.

## With and without the NameNode

`slow-disk` and seed 54, at 4d9cfaad, in turn. That precedes those two changes. The makespans and lists of faults were cut from the output by mistake, so the first column is when the chain's last long stage ended, about 7 s before the night.

| Steered | The last long stage ends | The largest reduce stage lasts |
|---|---|---|
| Everything | 125, 121, 121 | 27, 24, 29 |
| Tasks' files and volumes | 127, 121, 157 | 48, 40, 40 |

The NameNode's parts take about 15 s from that stage, probably because the slow disk no longer serves tables meanwhile. Two of three nights won that back later, so no gain in makespan is shown.

**Not explained:** in the run of 157 s a later stage took 51 s and not 11. A sound host's reads of shuffles then sought for 36 s and not 11, as if the agent had lost its prediction. [A stall that was found later](stall-on-a-slow-disk.md) may be the cause.

Both races came before [the benchmark stopped showing agents faster disks](where-the-site-night-goes.md#with-steering) while it warmed up, so sound disks may have been avoided in them.

## Against tuned Spark

Seed 61, at 1c5f3ec0, in turn. Every answer was right, and no run had a fault. During the first `slow-disk` pair the machine waited 293 s for its host's processors, against 3 to 27 in the others.

| | Spark alone | Foreflow | Gain, by the medians |
|---|---|---|---|
| **`healthy`**: makespan | 154.9, 167.4, 158.8 | 132.5, 135.6, 140.9 | **1.17** |
| Mean job | 39.1, 40.2, 41.7 | 32.0, 33.5, 34.7 | 1.20 |
| Tiny jobs | 5.4, 5.9, 5.6 | 5.5, 5.6, 5.7 | 1.00 |
| A fetch, at the 99th percentile | 3.6, 4.7, 3.8 | 1.0, 1.3, 1.1 | 3.5 |
| **`slow-disk`**: makespan | 216.9, 199.8, 196.1 | 147.9, 137.6, 178.9 | **1.35** |
| Mean job | 48.7, 51.6, 45.1 | 35.6, 33.5, 39.5 | 1.37 |
| Tiny jobs | 5.3, 6.4, 8.5 | 7.4, 5.9, 5.1 | 1.08 |
| A fetch, at the 99th percentile | 5.4, 5.7, 5.6 | 1.5, 1.2, 1.4 | 4.0 |
| The slowest fetch | 51, 56, 49 | 8.6, 5.7, 65.8 | |

These gains are no larger than those of 0.3.1 on seed 47, 1.23 and 1.34. The two builds were not raced on one seed. With a slow disk the median is 9% over Foreflow's healthy night.
A gain of 1.6 needs 125 s, which is under that healthy night, so steering alone cannot reach it.

## Each part by itself

`slow-disk` and seed 61, at 1f4a0fff, one run each. That is before [the stall on a slow disk](stall-on-a-slow-disk.md) was mended.

| Steered | Makespan | Mean job | Slowest fetch | Read, GB |
|---|---|---|---|---|
| Nothing | 143.3 | 34.8 | 17 | 26.5 |
| Tasks' files | 156.2 | 40.5 | 34 | 29.0 |
| Volumes | 151.0 | 38.2 | 11 | 29.0 |
| Reads and hosts | 188.7 | 43.7 | 63 | 29.9 |
| Everything, from the race above | 147.9, 137.6, 178.9 | 35.6, 33.5, 39.5 | 9, 6, 66 | 26 to 27 |

**No part shows a gain here.** The stall decides these runs: the longer the slowest fetch, the longer the night. HDFS's own exclusion also keeps new blocks off the slow disk for every contender.

## What else could bind

Seed 61 at 1f4a0fff, one run each. A core's busy time is in brackets.

| Night | Spark alone | Foreflow |
|---|---|---|
| `healthy`, without HDFS's exclusion of slow disks | 160.7 (78) | 138.5 (98) |
| `healthy`, with only the first compiler in executors | 160.5 (71) | 134.7 (84) |
| `nothing-to-gain` | 96.0 (84) | 101.4 (92) |
| The same, while the machine waited 294 s for its host's processors | 108.6 (98) | 117.1 (106) |

- Neither setting makes the rival faster, so both stay as they were.
- **The cores alone hold this night to about 96 s**, as Spark shows with flash and all shuffles cached. Half of the rival's healthy night is 80 s, which no steering of disks or links can reach.
- Where there is nothing to gain, Foreflow costs 6 to 8%. The agent takes 4 to 5 s of each core, and the hooked servers about 2 more.
- Taking 14 s from each core left the healthy night as long as before. So it is mostly waiting, with every slot taken and the disks and cores each about 60% busy.
