# Two drivers with one id became three runs

**Found by** a model that tested the fixes to joining.

**How it showed.** Drivers of two namespaces claimed one id, and were first listed together. `night` had the earlier job twice, once as still running.

**Cause.** [Each got the bare id](pod-claims-anothers-id.md), since the log had neither. The next listing stored the earlier one again under its namespace.

**Fix.** Within a listing too, only the driver that started first gets the bare id.

**Cost.** Each listing's pods are sorted. With a source for each namespace, the first to be listed gets the bare id, and each run is stored once.

**Test.** `JobsInPodsTest.twoDriversThatAreFirstListedTogetherAreTwoRuns`.
