# A job that recurs hourly was never at risk

**Found by** a model that tested the operator's tools.

**How it showed.** With `deadline: 20m`, a run that was 50 minutes old was not listed, and the metric was 0.

**Cause.** Beside a nightly batch it counts as a stream, and no stream's deadline was judged.

**Fix.** A stream whose runs are short, end well and rest in between [or meet the deadline](busy-hourly-job-never-at-risk.md) has its running run judged, by the lengths of its earlier ones. It still has no part in the night's end. Servers are not judged, since they never end.

**Test.** `LongLivedTest.anHourlyJobBesideABatchIsStillHeldToItsDeadline`.
