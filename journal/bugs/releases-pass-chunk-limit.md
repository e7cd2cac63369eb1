# Releases passed Spark's limit on chunks

**Found by** a model that tested Spark's connector. With `spark.shuffle.maxChunksBeingTransferred=512`, the service closed connections, and reducers retried 44 to 72 times.

**Cause.** Spark counts the answers that its sockets have yet to take. Its disks keep that count low. The agent read ahead and then released thousands of requests at once, as did a lapse.

**Fix.** [A scheduled connection's answers wait in the hook](../one-answer-at-a-time.md), and count against its budget in place of Spark's limit.

**Tests.** `FetchesIT.requestsThatGoTogetherStayUnderTheServersLimitOnChunks`, `moreFullSocketsThanTheLimitOnChunksCloseNoConnection` and `slowReadersNearTheLimitOnChunksDelayNoOtherConnection`.
