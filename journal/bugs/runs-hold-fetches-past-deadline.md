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

**Test.** `RandomNightsTest.soDoesOneWithMemoryForARunBesideEachOfHundredsOfFetches`.
