# A job with a weekday in its name was never learnt

**Found by** a model that tested the operator's tools.

**How it showed.** `load $(date)` was five jobs after five nights, and none was expected. Its deadline was not at risk.

**Cause.** Weekdays were not masked. Nor were a month's full name and the space that pads the first nine days.

**Fix.** They count as numbers, but a weekday only where it opens a date with a month's name, as `date` and `date -R` write it.

**Still open.** `load_monday` and `load_20270109_sat` are not learnt. Masking every weekday [merged weekly jobs](weekly-jobs-merge-by-weekday.md), which have the same names, and was undone.

**Test.** `JobNamesTest.datesAndRunNumbersDoNotChangeAJobsIdentity`. `aNightlyJobThatIsNamedAfterEachDayIsOneJob` is expected to fail.
