# An outage fails cached partitions that are fetched to disk

**Found by** a model that tested the fixes to the hook.

**How it showed.** With `spark.shuffle.maxChunksBeingTransferred` set and a slow link, a disk was away for 2 s. 5 of 8 partitions failed with no retry. Plain Spark got all.

**Cause.** [Pacing](../one-answer-at-a-time.md) delays Spark's look-up into the outage. [The fix for that](disk-away-refuses-waiting-requests.md) does not know Spark's words for a missing stream.

**Fix.** [A held block is looked up when its request comes](../looking-up-on-arrival.md). The hook no longer reads refusals, or remembers faults.

**Test.** `MissingFilesIT.aDroppedPartitionFailsAloneAndALaterOutageIsStillRetried`.
