# `verdict` took shuffles in memory for slow disks

**Found by** the test of the operator's tools, model-run.

**How it showed.** Three connections fetched from 12 directories in memory. `verdict` said that each disk gave 50 MB/s, and advised
`active`. With one directory it said 640 MB/s, and "do not adopt".

**Cause.** It divided the host's bytes among all its disks, though a reducer waits for only one at a time.

**Fix.** `ObservedWaits` counts a disk only while some reducer's next block is on it. `/api/observed` gives the average number of such
disks in its existing field, rounded up, because an older command refuses a field that it does not know. So the rate is a lower bound.
The same load now gives 306 MB/s for each of 2 disks, and 24 connections gave 137 MB/s for each of 3 (one run each, on a busy machine).

**What remains.** If enough reducers queue for a busy service that every disk is waited for, the timings are those of slow disks.
The verdict is then a trial of `active`, and names that other cause. Telling them apart needs the disks' own busy time, which was not tried.
The test of this fix, model-run, showed it with less: 16 tasks on one connection counted as 7 disks, so 421 to 635 MB/s from memory got "try active". Counting one disk for
each connection should mend that, and there was no time to try it. `FetchMeterTest.tasksThatShareAConnectionWaitForOneDiskAtATime` is its expected failure.

**Cost.** Two updates of a small map each time that a reducer's wait is booked. It was not measured.

**Test.** `FetchMeterTest.theVerdictCountsOnlyDisksThatAReducersNextBlockIsOn` and `theVerdictFollowsReducersFromOneDiskToOthers`.
