# One read-ahead policy

Real Spark was read in [passes](page-cache.md), and everything else in [gangs](block-cache.md). So no simulated figure said anything of
the code that real jobs ran, and the controller's word on gangs never reached a real disk. Times below are seconds. Real runs are single
ones on [the usual rig](earlier-figures/real-kernel.md#the-rig), each from the build of its moment, so only large differences count.

## Each in the other's place

Both were tried as they stood at b54f342a.

| Simulated, seed 1: makespan / mean job | Gangs | Passes |
|---|---|---|
| `waves-a`, 1 GB | 325 / 118 | 336 / 140 |
| `waves-c`, 1 GB | 331 / 101 | 516 / 171 |
| `waves-b` and `-e`, 1 GB | 281 / 99 and 345 / 107 | Not finished after ten minutes of computing |
| `waves-a`, 16 GB | 234 / 81 | 304 / 137 |
| `waves-b`, 16 GB | 218 / 76 | 292 / 135 |
| `waves-c`, 16 GB | 307 / 82 | 367 / 130 |
| `waves-e`, 16 GB | 258 / 73 | 376 / 129 |

Passes were given two loads at a time there. With their deep queue the simulated disks collapsed: `lab-waves` took 176 against 49.

| On a real kernel | Passes | Gangs | Gangs, queued with the kernel | The same, with spare runs |
|---|---|---|---|---|
| 100 kB blocks | 14.1 | 42.1 | 17.5 | 13.5 |
| Three jobs at once | 17.5 (earlier median) | 58.2 | 19.4 | 14.9 |
| Reducers out of order | 27.2 | Cut off at 100 | 53.2, and cut off at 70 | 28.8, 29.3 |
| Skewed join, whole | 40.6, 43.4, 41.5 | 82.3 | 61.5, 50.7 | 40.3, 39.7, 52.0, 53.9 |

When all was done, the two took turns on the skewed join, on two sets of machines. Passes took 55.8, 41.1, 87.7 and 53.1, and gangs 43.2,
40.2, 59.8 and 41.7. Gangs also had the memory rules below by then.

The first two columns had `spark.shuffle.readHostLocalDisk=false`. It did not rescue gangs, since a task still reads its own executor's blocks.

## Why each won where it did

The two settings are short of different things. In the simulated nights, running reducers need several times the memory. All hosts must
then serve the same few first, or memory clogs, and that is what gangs and the controller arrange. On the real rig, running reducers need
two thirds of the memory at most. Nobody has to wait, and a fixed grid only hurts: it cuts runs short, and gives each side of a join a
gang that is sized as if it were alone.

So gangs now choose the order everywhere, and one test picks the shape of a run: whether all that running reducers need fits in memory.
If it does, `SpareRuns` lets the run slide past the gang's end, with the lengths that passes had. Queueing with the kernel is left as a way
of carrying out what the policies propose. The simulated waves did not move by more than their noise.

Two things still run only on a real kernel, because only there does a task read a file behind the agent's back: the deep queue, and
letting go of blocks that no request comes for. Applying the second in the simulator cost `small-blocks-mixed` 10%.

The policy's files went from 1,620 lines and 44 constants to 1,440 and 36. That is smaller, but not by much.

## A model to tune in

A real run takes two minutes and varies by a third, so [a rough model](../experiments/passes/README.md) of the rig was written. Without
tuning it gave passes 13.2, 13.4 and 24.8 where the rig gave 13.3, 14 to 17 and 27. The shapes were tuned in it, and checked on the rig.

| Work in the model | Passes | Queued gangs | Now |
|---|---|---|---|
| 100 kB blocks | 13.2 | 14.5 | 13.2 |
| The same, with 120 MB | 14.5 | 26.8 | 15.4 |
| The same, on a spindle | 17.1 | 19.4 | 15.4 |
| Half of the reducers prefer one host | 23.5 | 32.3 | 25.6 |
| The same, with 1.2 GB on a spindle | 55.6 | 71.8 | 37.2 |
| A quarter prefer one host | 13.6 | | 15.6 |
| 11 kB blocks, and 5% prefer one host | 43.0 | | 22.1 |
| A skewed join | 20.4 | 19.7 | 17.7 |
| A join of 1,000 partitions | 12.6 | 19.6 | 11.9 |
| A shuffle read twice | 24.7 | | 22.6 |

| Step, by itself | Work | Before | After |
|---|---|---|---|
| Extend a run backwards over partitions that nobody has asked for | 11 kB blocks | 19.0 | 11.1 |
| Deepen the queue slowly when a stage begins | The join of 1,000 partitions | 15.9 | 12.0 |
| Let a round of runs take 85% of the memory, not 55% | Spindle | 17.1 | 15.4 |
| Forget the last reducers of one read once the next is under way | Read twice | 25.5 | 22.8 |
| Give strays runs when they are close together | 11 kB blocks, 5% | 35.6 | 22.1 |
| Keep skipped blocks once three reducers have come late, and shorten runs | A quarter | 21.7 | 15.6 |
| Begin each file with runs of 8 MB, and double them | 8 GB of memory, and reducers that compute | 46.5 | 35.1 |
| Let go of a split partition's unasked blocks after 2 s | Skewed join | 19.0 | 17.7 |

Giving up skipped blocks from the highest partition down gained nothing over the last read first. Using spare runs until running reducers
need twice the memory gained 1.4 s with 120 MB, but cost the simulated `lab-small-blocks` 26% at 256 MB.

## The outliers

**The kernel keeps more memory free than it says.** One set of machines took 26 to 44 for 100 kB blocks and 72 for three staggered jobs.
On one worker `MemFree` never fell below 270 MB, where three times `vm.min_free_kbytes` is 200. It had
160 MB of cache, the agent counted on 280, and the kernel took the oldest pages, which were the next to be sent. We think that boosted
watermarks were the cause. The agent now follows the least that is free while the kernel reclaims. The same machines then took 13.5 and 28.2.

**Blocks of 11 kB are still far from the floor of 11.** Passes took 36.2 and 83.2. Gangs took 80.7, 74.3, 64.5 and 41.3, and then 45.7, 52.6
and 70.0 once lost pages lowered the agent's memory, so that rule has shown no clear gain. For the first ten seconds the workers' processors
are over 90% busy, and the disks give half of their rate. Then one worker or another begins to lose 20 MB of pages a second, its shuffle
service misses block by block, and all wait for it. It goes on losing them with 320 MB free and 120 MB held, so holding less is no cure.
Making held pages active, by touching them twice, is the next thing to try. So is `vm.watermark_boost_factor=0`, to confirm the cause.

**Spark's delay scheduling.** On six hosts an even share is 17%, and a reducer prefers any host that has 20% of its input. In a join that
took 86 and not 54, one worker had the most map output and then wrote three times as much as the others, whose disks idled for seconds at a time. The next stages
then had most of their input on that worker. The agent cannot mend that. Direct Spark meets the same lottery.

**Out of order, twice the floor is close to what the memory allows.** Half of 1.6 GB is skipped, and about 120 MB of that can be kept. The
rest lies in 100 kB pieces, which cost as much to read alone as the whole stretch does. So the disk reads 1.6 times the data, which is 21 s.
Spark then waits 3 s or more before it lets other hosts have those reducers.

## Shuffles of many blocks

The limit of 4 million blocks a host was there because work on each block stalled the loop. Hearing of a reducer now costs a step for each
file and not for each block, and the cache holds a million blocks at most. So the limit is 64 million, which the heap sets. With that many
in four shapes, the longest step of the loop was 180 to 580 ms on a busy machine. Without the second bound it was up to 1.7 s.

## Jobs that it had not seen

These were written after the main tuning, and the times are their first runs. Direct Spark had a kernel read-ahead of 1 MB, which was not
tuned for them, and ran later on the same machines. The SQL jobs had all of Spark's defaults.

| Work | Timed | Direct | Foreflow | Floor |
|---|---|---|---|---|
| `star`, three shuffles for each task | Whole | 82.8 | 38.3 | 10.2 |
| `wide-join`, skewed, in 1,500 partitions | Whole | 81.8 | 38.6 | 9.8 |
| `self-join` | Whole | Not run | 43.0 | 17.0 |
| `speculation` | Reduce stage | 47.4 | 13.2 | 11.0 |
| `two-executors` on each host | Reduce stage | 33.0 | 12.3 | 12.4 |
| `tiny-shuffles`, a thousand beside a large one | Whole | 155.7 | Cut off at 100, and then 142.7 | 11.0 |

The thousand run one after another, so Spark's own scheduling sets their time. `self-join` read its disks in pieces of only 340 kB, and took
52.1 in a later run; we did not find out why. Of the earlier unseen jobs, `two-joins` took 46.2 on sound machines. On the set with the
fragmented worker it took 60.8, and `read-twice` 81.9, which both policies had failed to end in 100 there before the memory rule.

## The table before this change

These were the medians of three at 461718b7, with passes and `spark.shuffle.readHostLocalDisk=false`.

| Work | Direct | Foreflow |
|---|---|---|
| 100 kB blocks, reduce stage | 70.5 | 13.3 |
| 2.8 MB blocks, reduce stage | 23.7 | 14.2 |
| Three jobs at once, reduce stage | 100.1 | 17.5 |
| Three staggered jobs | 94.4 | 27.0 |
| Join, aggregate and sort | 196.4 | 54.4 |
| Skewed join | 73.5 | 43.5 |
| Reducers out of order, reduce stage | 179.8 | 27.8 |
| Spindle, reduce stage | 46.8 | 15.5 |
| Three spindles, reduce stage | 28.9 | 12.8 |

[The table after it](earlier-figures/real-kernel.md#results) is worse in three rows. Blocks of 2.8 MB took 17.9, though the new policy had
taken 14.2 on the same machines an hour earlier. In between, gangs were narrowed from 30% of the memory to 20%, the rules for kept and lost
memory came in, and one worker's processors became slower. We did not separate these. The staggered jobs took 32.2, on the machines with the
fragmented worker, and one spindle took 16 to 17.
