# The forecast waited for a shuffle that a job did not have tonight

**Found by** a model that tested the answers about nights.

**How it showed.** A job took its usual 100 s with one shuffle fewer. 17 of 43 ranges held its end.

**Cause.** Only shuffles told how far a job had got.

**Fix.** A quarter of the range's draws go by the job's age. The expected end still waits for the shuffle, since a job that waits for task slots looks the same.

**Cost.** The range is [wider](../forecast-range.md).

**Test.** `ForesightTest.theRangeHoldsTheUsualEndOfAJobThatLacksAShuffleTonight`.
