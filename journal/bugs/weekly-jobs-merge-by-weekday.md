# Weekly jobs that were named after their days became one nightly job

**Found by** a model that tested the fixes to the reports.

**How it showed.** On Saturday, `payroll_friday` was late and at risk, and the forecast was nine hours late.

**Cause.** The first fix for [weekdays in names](weekday-in-name-never-learnt.md) masked them wherever they stood.

**Fix.** A weekday is masked only where it opens a date with a month's name.

**Test.** `JobNamesTest.weeklyJobsThatAreNamedAfterTheirDaysStayApart`.
