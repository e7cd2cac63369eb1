# A sequential shuffle hid one that seeks from `verdict`

**Found by** a model that tested the fixes to reports, by reading.

**How it showed.** A host had a sort that waited 20 s at 150 MB/s, and a join that waited 10 s at 40. `verdict` would have said that its disks are not slowed by seeks.

**Cause.** Of all shuffles that waited, the agent kept only the figures of the one that waited longest.

**Fix.** It judges each shuffle, and keeps the sums and the longest of each finding. The strongest finding counts if enough bytes or waiting bear it out.

**Test.** `ObservationTest.aShuffleThatSeeksIsToldOfThoughASequentialOneWaitedLonger`, and `VerdictTest.shufflesThatSeekMakeTheCaseBesideSequentialOnesUnlessTheyAreFew`.
