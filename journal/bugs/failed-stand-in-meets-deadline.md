# A stand-in that failed met its job's deadline

**Found by** a model that tested the fixes to the reports.

**How it showed.** A renamed job failed after 40 minutes. The forecast had it as ended, with nothing at risk.

**Cause.** Only a run under the job's own name was checked for failure.

**Fix.** A failed run stands in for no job, so the job is late or named as left out.

**Test.** `TimesOfNightTest.aRunThatFailedStandsInForNoJob`.
