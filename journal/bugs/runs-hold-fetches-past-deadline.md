# Runs of read-ahead held fetches until their deadline

**Found by** 13,398 new random nights, model-run.

**How it showed.** In seed 710000010128, with no fault, 37 holds expired and a fetch waited 103 s. One disk with 12 GB of memory served 24 Spark reducers, each with 20 blocks of
about 3.6 MB open. Under `local` the longest wait was 17 s.

**Cause.** Each fetch's turn at the disk read about 25 MB, so a queue of 480 took over 80 s. On the page cache's path, runs are already
[cut to 6 MB](overdue-fetches-behind-runs.md) for a fetch that is 46 s old. The simulator's and the emulator's caches had no such rule.

**Fix.** They have it now, for a fetch that is 60 s old. No hold of that night expires. Its longest wait is 85 s, which is still more than the minute that was promised.

**Tried.** The same 46 s as on the page cache's path gave a longest wait of 79 s, and ended the night at 896 s. It was not kept, because most published nights have
waits that long and there was no time to measure them again.

**Cost.** Nothing on the page cache's path. That night takes 979 s, where it took 972 s. These are single runs of `foreflow`, before and after both this fix and
[that of idle links](night-ends-just-before-its-bound.md). The published tables name their commit, and were not measured again. `sim-harrow` at 16 GB, whose longest wait was 100 s, may have moved most.

| Night | Makespan / mean job before | After |
|---|---|---|
| `slow-disks` | 346.5 / 55.1 | 352.7 / 55.2 |
| `waves-a`, 16 GB | 269.3 / 95.6 | 270.3 / 95.5 |
| `waves-b`, 16 GB | 233.8 / 82.6 | 236.0 / 81.7 |
| `knee-2`, `sim-240-12-disks`, `small-rule-table` | | The same to the millisecond |

**Test.** `RandomNightsTest.soDoesOneWithMemoryForARunBesideEachOfHundredsOfFetches`, which fails with 37 expired holds without the fix.
`noneOfThoseFetchesWaitsForAMinute` is an expected failure, at 85 s.

## A real agent waits as long

This is open. It was found by giving that night's load to the page cache's path, model-run.

**How it showed.** 24 reducers each keep 20 fetches open at one disk, in their own order of 200 maps. Blocks are 3 MB, but two reducers have 20 MB, so the queue is 18 s of work.
A real agent with 1 GB, before ext4 on an emulated spinning disk that gave 120 MB/s, let a fetch wait 87 s, and 275 of 1,899 waited over a minute. With 3 MB for all, the longest was 54 s.
These are single runs with a bare client, on a busy machine. No fetch reached Spark's timeout.

**Causes.** Runs are shortened only at 46 s, when the whole queue is still to be read. And `LongReads` begins long blocks that came later, whatever the age of the short ones at the gate.

**Tried.** These are the longest holds in seconds, with the production scheduler on `RunningHost`'s model of a disk. Skewed blocks are 3.6 MB on average.

| Reducers, blocks and memory | Today | Short runs once a fetch is expected to be overdue | No long block begun past a fetch of 46 s |
|---|---|---|---|
| 24, two with 20 MB, 1 GB | 80 | | 54 |
| The same, 12 GB | 82 | | 64 |
| 24, skewed, 12 GB | 79 | 78 | 57 |
| The same, with 743 maps | 94 | 90 | 61 |
| 48, all of 3.6 MB, 12 GB | 68 | 57 | 68 |

Neither was kept, and they were not tried together. Neither holds to the minute alone. The first leaves the simulated night at 79 s, and would move the published ones. The second can stop long blocks
behind a fetch that is itself stuck, which there was no time to test.

**Tests.** `PageCachePathTest.soAreTheyBesideLongBlocks` is an expected failure, at 85 s. `hundredsOfScatteredFetchesAreHeldForUnderAMinute` is the same load without long blocks.
