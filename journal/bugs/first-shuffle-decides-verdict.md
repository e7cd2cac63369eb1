# A job's first shuffle could turn the verdict

**Found by** a model that tested the fixes to reports.

**How it showed.** A job waited 5 s of 107 for its disks, and `verdict` said to try. [Judging each shuffle](verdict-diluted-by-a-trickle.md) brought this.

**Cause.** Computing counted only towards the shuffle after it, so the first had none.

**Fix.** A shuffle that follows no other counts the gap after it.

**Cost.** None.

**Test.** `ObservationTest.whatAJobComputesBetweenItsShufflesCountsAsTheirTime`.
