# With 36 disks an idle agent took over twice its promised processor time

**Found by** a model that tested the agent at its limits. At rest it took 6.4 to 7.8% of a core and 188 to 203 MB, where 3 disks took 2.9% and 140 MB.

**Cause.** Each directory had about twelve threads, and several woke while nothing happened. A further thread was started for each directory every second, to see who owned it.

**Fix.** A disk's work borrows threads from pools that all disks share and that have no limit (`DiskThreads`). One thread makes the periodic looks at all disks in a row, and those that a hung look has kept waiting get a thread each (`DiskRounds`).
An idle disk's counters are read twice a second, and an idle server's lease is renewed half as often.

| % of a core, with 36 disks | Before | After |
|---|---|---|
| The event loop | 1.3 | 1.5 |
| Watching files, probing disks and finding their devices | 2.9 | 0.6 |
| Looking at owners | 0.55, and the threads that it started | 0.05 |
| Keeping the program's files cached, and reading spare memory | 0.8 | 0.2 |
| **All** | **6.9** | **3.1** |
| Resident MB | 189 | 140 |
| Threads | 454 | 40 |

These are single runs. In the first, a busy machine let the loop run less often than it asked to. With 3 disks the agent now takes 2.4% and 139 MB.

**Cost.** A disk that hangs can delay the other disks' periodic looks once, by 250 ms. [The decision](../an-agent-at-rest.md#what-it-costs) has the rest.

**Test.** `DiskRoundsTest` and `DiskThreadsTest`. They replace `LookupPoolTest.anIdleDiskKeepsOnlyOneThread`, which was expected to fail and asked for less.
