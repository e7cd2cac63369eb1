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

This is mended in part. It was found by giving that night's load to the page cache's path, model-run.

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

**Fix.** No long block is begun past an overdue fetch of another kind that came before it. Long blocks had left those a fifth of the disk.

**Tried as well.** Reading only the fetch's own block, once it is expected to be overdue, comes close to the promise. It was not kept, because a disk that is overloaded for good
then needs up to 60% longer. Each cell is the longest hold / the whole shuffle in seconds, on the same model with seed 1. The model has no last limit, where a real agent sends a fetch on after 100 s.

| Reducers, blocks and memory | Before | With the fix | And no run beside an overdue block |
|---|---|---|---|
| 24, two with 20 MB, 1 GB | 85 / 173 | 53 / 174 | 50 / 174 |
| 24, eight with 20 MB, 1 GB | 90 / 318 | 55 / 314 | 51 / 317 |
| 24, skewed, 743 maps, 12 GB | 126 / 517 | 62 / 520 | 55 / 525 |
| 48, all of 3 MB, 12 GB | 76 / 225 | 76 / 225 | 56 / 232 |
| 60, skewed, 4 GB | 205 / 527 | 89 / 523 | 71 / 536 |
| 250, all of 1.2 MB, 12 GB | 166 / 241 | Not run | 91 / 385 |

**Cost.** No shuffle of twelve such loads took over 1% longer. The simulator does not take this path. The real agent's load above was not run again.

**Tests.** `PageCachePathTest.scatteredFetchesBesideLongBlocksAreHeldForUnderAMinute`, which fails at 85 s without the fix. `aThousandScatteredFetchesWithMemoryForRunsAreHeldForUnderAMinute` is the expected failure for what is left.

Of 2,500 seeds of `RandomHostsTest`, 1584 failed with and without the fix, as held for 7.4 s at an idle disk. The test was wrong: it looked in the step in which the
fetch before it in its stream had been released, and took the connection for idle. `RunningHost` now counts a connection as busy from that release on. A second, model-run reading found the limit as sharp as before.

## Mended

The rest is [mended by a count of the whole backlog](../quiet-connections.md#scattered-fetches), and both expected failures pass.
