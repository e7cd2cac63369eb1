# A disk that was away for 2 s aborted a job

**Found by** a model that tested Spark's connector. Plain Spark retried 8 fetches and ended right. With the hook, tasks failed to fetch and the job aborted.

**Cause.** The hook refuses a fetch whose file was deleted, since Spark would close a connection that other tasks share. It took any failure of `File.exists` for a deletion.
Spark's client tries again after a closed connection, and never after a refusal.

**Fix.** A file counts as deleted only if its own directory can be searched, and lacks it. For anything else the hook leaves Spark's answer alone.
While an agent asks for holds, the look also covers requests that were never held. It is still made on the server's thread, which would open the same path.

**The cost is a part of the promise that a deleted file fails only its own fetch.** Before, that held when the file's directory was deleted too. Now Spark closes the connection then, and its other fetches are retried,
as without the hook. No path can tell that from a disk that is away. `FetchesIT.aHeldFetchWhoseDirectoryWasDeletedLeavesItsConnectionOpen` shows it, and is expected to fail.

**Tests.** `FetchesIT.aDiskThatIsAwayFailsAHeldFetchInTheWayThatIsRetried` and `aFileThatIsDeletedWhileItsAnswerWaitsForTheSocketFailsNoOtherFetch`.
