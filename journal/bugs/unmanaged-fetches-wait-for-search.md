# Unmanaged fetches waited for the agent's search

**Found by** a model that tested Spark.

**How it showed.** One of Spark's directories was not among the agent's disks, and the application had 500 old logs. A cached stage took 32 to 44 s, against 4 to 8 with plain Spark.

**Cause.** Each request for an unknown file waited for a search that read 256 kB of every log, and a failed search began again after 250 ms.

**Fix.** `FileWaits` frees a stream 200 ms after its opening, whatever its look is waiting for, and at once if the last look for that writer's files failed or was late. The wait for a new agent's recovery falls under the same rule. No log is read for an executor that has registered, a log is read only until it names its executor, and a failed search rests for ten times as long as it took.

**Cost.** On a disk that takes over 200 ms to give an index, a stream that overtakes the watcher is no longer held. It is still followed once its files are found.

**Test.** `HooksTest.aLongLookForFilesHoldsOneRequestBrieflyAndThoseAfterItNotAtAll` and `noRequestWaitsForFilesThatWereNotFoundBefore`.
