# A disk that was away for 2 s aborted a job

**Found by** a model that tested Spark's connector. Plain Spark retried 8 fetches and ended right. With the hook, tasks failed to fetch and the job aborted.

**Cause.** The hook refuses a fetch whose file was deleted, since Spark would close a connection that other tasks share. It took any failure of `File.exists` for a deletion.
Spark's client tries again after a closed connection, and never after a refusal.

**Fix.** A fetch is refused at once only if its file's own directory can be searched, and lacks it. [A deleted directory](../looking-up-on-arrival.md#a-deleted-directory) is waited for first. Anything else closes the connection.
The hook looks only after Spark has failed to open the file.

**Tests.** `MissingFilesIT.aDiskThatIsAwayFailsAHeldFetchInTheWayThatIsRetried`, `aHeldFetchWhoseDirectoryWasDeletedLeavesItsConnectionOpen` and `aFileThatIsDeletedWhileItsAnswerWaitsForTheSocketFailsNoOtherFetch`.
