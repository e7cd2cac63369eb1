# A step's number before a month's name was taken for a day

**Found by** a model that tested the fixes to the answers.

**How it showed.** Three steps named like `sales step 1 Jan 09 2027` were 15 jobs after five nights.

**Cause.** `1 Jan 09` was read as one date.

**Fix.** The month counts as a number of its own.

**Cost.** None.

**Test.** `JobNamesTest.aMonthsNameInADateIsMaskedLikeANumber`.
