# A disk that was away refused requests that had waited

**Found by** a model that tested the fix for Spark's limit on chunks. In an outage of 2 s, 27 of 40 blocks failed for good. Plain Spark retried them.

**Cause.** That fix made requests wait for their socket. Spark then looked their indexes up during the outage, and refused them itself. A hold can do the same.

**Fix.** [A held block is looked up when its request comes](../looking-up-on-arrival.md). A first fix closed the connection at the first such refusal in two minutes, which gave a second outage no help.
Under TLS or `spark.shuffle.io.lazyFD=false`, Spark also refused a held fetch whose data file it could not open. The hook now closes the connection for that too.

**Test.** `MissingFilesIT.everyOutageFailsHeldFetchesInTheWayThatIsRetried`.
