# A dropped partition closes a shared connection

**Found by** a model that tested the fixes to the hook.

**How it showed.** With `spark.shuffle.maxChunksBeingTransferred` set and no fault, six other fetches were retried, and took 9.3 s against plain Spark's 4.1.

**Cause.** [The hook](disk-away-refuses-waiting-requests.md) takes the first refusal of a request that has waited for an outage.

**Fix.** [A held block is looked up when its request comes](../looking-up-on-arrival.md). The hook no longer reads refusals, or remembers faults.

**Test.** `MissingFilesIT.aDroppedPartitionFailsAloneAndALaterOutageIsStillRetried`.
