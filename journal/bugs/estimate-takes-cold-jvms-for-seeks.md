# `estimate` advised a trial for a cached shuffle

**Found by** a model that tried the command on real logs.

**How it showed.** In [a short job](../judging-by-the-disks.md#before-anything-is-installed), a small first stage waited over 2 ms for each block, for a tenth of the job's time.

**Cause.** A new executor's first fetches wait for connections and for classes to load. In three new runs of real Spark on cached files, a small first stage waited 4 to 15 ms a block, and the next one under 1 ms.
That was at most 0.2 s for each executor on average, and 2 to 5% of those jobs, so the wrong advice itself did not recur.

**Fix.** Each executor's first 250 ms of waiting do not count when a stage is judged slow. An allowance for each task was rejected, since it would hide the seeks of many short tasks.

**Cost.** A log with no task events gets no allowance. A server that stays busy still looks like a disk.

**Test.** `EstimateTest.aNewExecutorsFirstWaitsAreNoSignOfSeeks`.
