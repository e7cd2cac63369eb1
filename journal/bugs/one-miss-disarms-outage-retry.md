# One harmless miss disarms the retry after an outage

**Found by** a model that tested the fixes to the hook.

**How it showed.** With `spark.shuffle.maxChunksBeingTransferred` set, another connection asked for a cached partition that had been dropped. A disk's first outage then failed 5 of 8 cached partitions with no retry. Plain Spark got all.

**Cause.** [The hook](disk-away-refuses-waiting-requests.md) keeps one time for the start of a fault on the whole server, and the harmless miss sets it.

**Fix.** [A held block is looked up when its request comes](../looking-up-on-arrival.md). The hook no longer reads refusals, or remembers faults.

**Test.** `MissingFilesIT.aDroppedPartitionFailsAloneAndALaterOutageIsStillRetried`.
