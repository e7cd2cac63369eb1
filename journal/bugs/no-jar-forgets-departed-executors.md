# With no jar, a restarted agent forgot departed executors

**Found by** a model that tested Spark.

**How it showed.** None of 322 MB was read ahead, when the executor's log had been still for over 30 minutes.

**Cause.** The service's log names only a file, and only logs that were being followed said whose a directory is.

**Fix.** `OldLogs` looks for an unknown directory in all logs, latest application first, on a thread of its own. It then takes up every executor of that application.

**Cost.** Blocks that are sent during the search are not seen.

**Test.** `SparkAdapterTest.findsWhoseFileTheServiceHasSentHoweverOldItsLog`.
