# A trickle of fetches reverses the verdict

**Found by** a model that tested the operator's tools.

**How it showed.** A shuffle of 200 MB waited all of its 10.6 s for a seeking disk, and `verdict` said "try active". After another application had fetched 1 kB four times, 30 s apart, it said "do not adopt".

**Cause.** `Observation` counted every gap of under a minute as time in use, whoever fetched round it. `Verdict` says no if fetches waited for under a tenth of that time. The share of bytes read, and the disks' rate, were diluted likewise.

**Fix.** `WaitingShuffles` keeps the same figures for each shuffle, over its own time. The shuffle that waited longest can make a host's case, if those that waited are a tenth of its bytes or waited ten minutes in all.
Dropping the gaps altogether was rejected: a job that computes for 30 s between fetches of 1 s would then be told to try.

**Cost.** In `observe` mode, an agent looks at up to 4,096 shuffles' totals four times a second. It was not timed.

**Test.** `ObservationTest.aTrickleOfFetchesDoesNotHideThatNearlyAllBytesWaited`, which failed before, now reads the shuffle's figures in place of the host's. See also the two tests after it, and `VerdictTest.goesByTheShufflesThatWaitedIfThoseAreManyOrWaitedLong`.
