# The forecast took a running job's time off twice

**Found by** a model that tested the answers about nights.

**How it showed.** On the first night after installing, a job's end came a second nearer each second once it had fetched a shuffle. 9 of 46 ranges held it.

**Cause.** A job with no timed shuffles was judged by its age, and the time since its last fetch was then taken off again.

**Fix.** A job is judged either by its age or by its shuffles. Time that has passed with no sign of progress also counts in the range, which no longer shrinks to nothing at the usual end.

**Cost.** The range is [wider](../forecast-range.md).

**Test.** `ForesightTest.aJobWhoseShufflesWereNeverTimedIsNoNearerItsEndForHavingFetchedOne`.
