# A new agent passed on a request for a shuffle that was deleted before it started

**Found by** the test of clients and connectors, model-run.

**How it showed.** A cancelled task's request was set aside, and the agent was killed or drained. The task retried beside the live ones, the service closed their connection each time, and 4 of 33 live fetches failed for good.

**Cause.** Deletions were known only to the process that had seen them.

**Fix.** A file that is not where its executor's list puts it counts as probably deleted, so its request waits for an idle moment too. That is a guess, so the request is sent in the end, and never failed. Storing deletions was considered, but would have missed those that come while no agent runs.

That alone left the case wrong: its executor has no log, so the new agent has no list. The second step removes the wait. A request whose file is gone beyond doubt is failed at once, and Spark does not retry that failure, so there is nothing left for a restart to bring back.
The case was wrong even then, because the request waited for its turn at the busy disk before it was looked at. Each deletion now has held requests looked at within a tick.

A third step, e610181d, was [undone](live-fetch-set-aside-after-restart.md). It was for a deletion that no agent saw, of an executor with no log. If a connection ended with a stream whose files were found nowhere, and the service had never
sent such a file of that executor and shuffle, later requests for them were set aside.
Spark's own client fetched a deleted block from Spark's own service, beside live fetches that kept the connection busy. Each row is of one run:

| | Live fetches that failed for good |
|---|---|
| d2dc1875 | 7 of 45 |
| With this step | 0 of 84 |
| With this step, and no fetch of the deleted block | 0 of 100 |

The script's first form named one block ten times in a fetch, and failed with no deleted block too, so its runs were discarded.

**What is left.** If a new agent finds no log of the executor, and the shuffle is deleted before that agent has found its files, each retry reaches the service, and costs the connection's other fetches one of theirs. `SparkAdapterTest.suspectsAnEarlierDeletionWithoutALogToo` is expected to fail.
Without a list, a file that is found nowhere may be live in a directory outside `framework.disks`, and setting its request aside would hold a live fetch for up to 100 s.
[Two ways to know more](tidied-mount-point-refuses-live-blocks.md) were considered, and neither was built. A guess from the executor's other files was built, and [taken out again](guessed-layout-holds-live-block.md).

**Cost.** A fetch of a file that is really lost fails later on a busy connection, after 100 s at most. A fetch to disk cannot wait, and still reaches the service in this case: `DispatcherTest.aDownloadOfAFileThatIsPerhapsDeletedSparesABusyConnection` is expected to fail.

**Test.** `SparkAdapterTest.suspectsADeletionThatCameBeforeItStarted`, `DispatcherTest.aRequestForADeletedFileFailsAloneAtOnce` and `aRequestDoesNotGoOnWaitingForItsDiskOnceItsFileIsDeleted`.
