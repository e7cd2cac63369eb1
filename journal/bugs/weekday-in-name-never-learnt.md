# A job with a weekday in its name was never learnt

**Found by** a model that tested the operator's tools.

**How it showed.** `load $(date)` was five jobs after five nights, and none was expected. Its deadline was not at risk.

**Cause.** Weekdays were not masked. Nor were a month's full name and the space that pads the first nine days.

**Fix.** They count as numbers, and so are masked unless they tell two jobs of one night apart. A short weekday in other letters than `Sat` counts only beside a number or a date.

**Test.** `JobNamesTest.datesAndRunNumbersDoNotChangeAJobsIdentity` and `wordsThatLookLikeWeekdaysAreKeptIfTheyStandApartFromADateOrTellJobsApart`.
