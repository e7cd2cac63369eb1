# `night` left out a job's last seconds of fetching

**Found by** a model that tested the core.

**How it showed.** With 2,400 hosts in the topology, jobs that fetched for 5 s were stored with 0.8 to 4.8 s, or nothing.

**Cause.** The figure was fixed when the job's end was listed. Agents of a large cluster report only every 10 s, and one that is cut off later still.

**Fix.** The leader stores a run again when agents have told of more fetching than it has.

**Cost.** Up to a few more entries in the log for each job.

**Test.** `SavingsTest.aReportThatComesAfterTheJobsEndStillCountsAndOnlyOnceThoughTheClockIsSet`.
