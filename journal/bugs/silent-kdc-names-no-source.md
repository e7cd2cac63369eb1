# While a KDC was paused, a running job showed as failed and no source was named

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** For the 40 s of the pause, nothing was listed as failing.

**Cause.** A job counts as failed once no source has listed it for 10 s, but a question that was still open made its source fail only after a minute. The 5 s limit on silence does not apply to the KDC, or to an answer that trickles.

**Fix.** A source is named once a request has been open for 7 s, which is before any of its jobs is missed. The time that the leader takes to store an answer does not count. The job still counts as failed meanwhile, and `night` says that this is assumed.

**Test.** `FailingSourcesTest.aSilentSourceIsNamedBeforeItsJobsCountAsFailed`.
