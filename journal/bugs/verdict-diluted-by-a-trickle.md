# A trickle of fetches reverses the verdict

**Found by** a model that tested the operator's tools.

**How it showed.** A shuffle of 200 MB waited all of its 10.6 s for a seeking disk, and `verdict` said "try active". After another application had fetched 1 kB four times, 30 s apart, it said "do not adopt".

**Cause.** `Observation` counts every gap of under a minute as time in use, however little is fetched round it. `Verdict` says no if fetches waited for under a tenth of that time.

**Fix.** None. It is open.

**Test.** `ObservationTest.aTrickleOfFetchesDoesNotHideThatNearlyAllBytesWaited` is expected to fail.
