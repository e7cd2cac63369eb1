# A slow job source raised no alert

**Found by** a model that tested the fixes to the reports.

**How it showed.** Each answer took 12 s. A running job counted as failed seven times in 90 s, but the source's metric was 1 for only 5 s at a time, and the log did not name it.

**Cause.** A late answer was a failure only until it ended.

**Fix.** It stays one, and is logged, until a whole listing is in time. The job still counts as failed between answers, and `night` says that this is assumed.

**Test.** `FailingSourcesTest.aSlowSourceIsFailingUntilItAnswersInTime`.
