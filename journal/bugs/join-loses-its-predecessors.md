# A join was taken to wait for the job before its two sides

**Found by** a model that tested the fixes to the answers.

**How it showed.** In a diamond, `publish` was listed after `extract` alone, and the forecast ended 18 minutes early. No release had this.

**Cause.** The search across long waits ran whenever no single job explained every night.

**Fix.** It runs last, and only if the near predecessors leave half of the nights unexplained.

**Cost.** None.

**Test.** `TimesOfNightTest.aJoinWaitsForBothSidesAndNotForWhatTheyFollow`.
