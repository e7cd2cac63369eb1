# Spreading a shuffle evenly over a host's disks

**Problem.** In [the healthy night's](where-the-site-night-goes.md#on-one-idle-machine) last chain, the busiest disk is 85 to 98% busy while the mean one is at 50 to 80%. Are bytes spread unevenly, read twice, or read with too many seeks?

**Decision.** Nothing was changed. A shuffle does lie unevenly, and a rule in the executor's hook took the fullest disk from 1.9 times the mean to 1.5. **The night took as long**, so the rule is [a patch](../experiments/even-outputs/README.md).
It gave each map's output to the disk that had fewest of that shuffle, among those with a share of over 0.5.

## What the counts said

These are of ten full-size nights of seed 61 [on separate machines](what-scans-wait-for.md#the-night), read again. [The scripts](../experiments/even-outputs/README.md) are kept.

| Question | Count | So |
|---|---|---|
| Is one disk busier all night? | A host's disks were within about 7% of their mean in busy seconds, in the two nights that we looked at | No |
| Or for seconds at a time? | Over 5 s, one host's disks were at 99, 20 and 80%, or 50, 100 and 100% | Yes. Three slots and their writes meet at three disks by chance |
| Is one shuffle spread evenly? | The fullest disk had 1.4 to 1.9 times the mean of `training_set`'s. Within a host, the standard deviation was 0.22 to 0.46 of the mean | **No.** Every reducer reads from that disk. In one night of Spark alone, with a slow disk, it was 0.15, so steering by chance may have made it worse |
| Are tables read twice? | 18.0 to 18.5 GB were read for the 15.2 that tasks wanted | That is 3 s of a disk, of 100 |
| What seeks? | A disk's seconds, in one night: shuffles 9.3, tables 8.0, their checksums 2.9, the file system 2.2, and all writes 14.6 | No kind of read is a tenth of its time |

The third row leaves out one night in which other shuffles were deleted meanwhile, since it goes by free space.

A [trace](what-scans-wait-for.md#the-two-predictions-counted) of a small night explains part of the 3 GB. Parquet reads a dictionary by a stream, and the DataNode fills the socket's buffers before the client hangs up.
So 39 such reads were sent 77 MB, and 80 MB were loaded for them, of the 2.3 GB in all. Some of that was wanted later.

## The options, in a model

Six hosts of three disks serve first come, first served. A task reads two files and writes an output, and a stage has 100 tasks, or 5.6 outputs a disk.
Cells are the stage's seconds, and in brackets the outputs on the fullest disk, as means of 60 seeds. Differences of 0.2 are noise.

| The output's disk | Alone | Disks 40% busy besides | Two stages | Two, and 30% besides |
|---|---|---|---|---|
| By chance | 8.1 (9.5) | 12.2 (9.2) | 13.0 (9.4) | 18.1 (9.4) |
| By [the shares](disk-shares.md), as before | 8.2 (8.4) | 12.4 (8.6) | 12.9 (8.8) | 17.5 (9.1) |
| **Then the good disk that has fewest**, which was built | 8.0 (6.9) | 11.9 (7.2) | 12.7 (7.2) | 17.1 (7.5) |
| By the shares, with draws a golden ratio apart | 7.8 (7.2) | 12.0 (8.0) | 12.6 (7.8) | 17.2 (8.1) |
| The disk that its shares have owed most | 8.0 (6.9) | 11.9 (7.4) | 12.6 (7.3) | 17.3 (7.6) |
| Fewest, with queues smoothed over 5 s | 7.7 (6.2) | 11.8 (6.8) | 12.3 (6.6) | 17.1 (7.2) |
| Fewest, and queues ignored | 7.7 (6.2) | 11.7 (6.5) | 12.1 (6.3) | 17.0 (6.5) |
| By the shares as the task ends | 7.9 (8.2) | 11.7 (8.7) | 12.0 (8.6) | 16.2 (8.8) |
| The shortest queue as the task ends | 7.3 (7.5) | 10.9 (8.7) | 11.2 (8.8) | 15.3 (9.0) |
| **The replica to read**, with outputs as before | | | | |
| By the NameNode's count of the reads that it has sent | 8.1 (8.1) | 12.1 (8.6) | 12.6 (8.7) | 17.4 (8.9) |
| By every disk's true queue | 7.0 (8.6) | 9.8 (8.9) | 10.9 (9.1) | 15.0 (9.0) |

**A map's disk is chosen as it begins, a second or more before it writes.** So the queues that the shares follow are stale, and gain a map stage next to nothing. The earlier model had written at once.

| Not built | Why |
|---|---|
| Smoothing or ignoring queues | Steering would be later to leave a disk that turns slow, or never leave one that a neighbour keeps busy. Equal shares would also need a lease |
| Choosing as the task ends | By then Spark has recorded the output's id for its clean-up, and the id decides the disk |
| True queues in the NameNode | It is the largest gain here, 14 to 21%, but a queue lasts about 0.3 s. [Queues half a second old](what-scans-wait-for.md#the-night) gained nothing |
| Counting every read in the NameNode | It sees neither writes nor shuffles, and gained nothing in the model |
| Writing a block's checksums along with it | Ext4 still put them elsewhere. For 24 blocks a spindle sought 27 and 33 times to write and 43 and 37 to read footers, and with the change 30 to 34 and 36 to 40 |
| Reading less ahead of a stream | It could spare under a second of a disk, and would cost a reader that wants the whole stream further seeks |
| Keeping footers cached, and a lighter agent | Not tried again. The first needs a real shortage of memory to judge, and three tries at the second [found a flat profile](waking-cold.md) |

## On real Spark

With one of four directories avoided, `SparkTwinsIT`'s 120 outputs had gone 38, 43 and 37 to the others. Under the new rule they went 39 to 42 to each.

The rule acted only while advice is in force, and equal shares have no lease. So a host whose disks are nearly idle kept Spark's own picks.
A small night with disks 15% busy showed no evening, at 0.31 on eight or so outputs a host. Its answers were right.

## The race

`healthy` and seed 61 on one idle machine, at 740efdd5 and with the patch, in the order before, after, after, before. In the last run the spindles' backing files were late, so its times are not valid.

| | Before | With the rule |
|---|---|---|
| The fullest disk, over the mean | 1.85, 1.94 | **1.46, 1.49** |
| Standard deviation within a host, over the mean | 0.33, 0.43 | 0.24, 0.22 |
| Makespan, s | 139.4, 138.7 | 135.3, 140.2 |
| Mean job, s | 35.6, 35.0 | 35.2, 34.9 |
| A fetch at the 99th percentile, s | 0.96, 0.98 | 1.35, 1.21 |
| The map and the reduce stage of that shuffle, s | 12.1 and 8.0, 12.5 and 8.3 | 11.8 and 7.9, 12.0 and 7.6 |
| Tasks' waits for tables, s | 1,359, 1,724 | 1,706, 1,561 |
| And for shuffles | 598, 696 | 766, 656 |

That job's two stages gained under a second together, and runs differ by five. The slowest fetches were longer in both runs, and we do not know why.

**The wrong guess was that a reduce stage goes at the pace of its fullest disk.** In the earlier nights that stage's busiest disk worked for only about 4 s of its 10, which we had seen and should have heeded.
The cores were 87 to 94% busy over these four nights, so they are nearer their limit than any disk. The rule may pay where a lone shuffle is bound by many disks, which was not tried.
