# Releases passed Spark's limit on chunks

**Found by** a model that tested Spark's connector. With `spark.shuffle.maxChunksBeingTransferred=512`, the service closed connections, and reducers retried 44 to 72 times.

**Cause.** Spark counts the answers that its sockets have yet to take. Its disks keep that count low. The agent read ahead and then released thousands of requests at once, as did a lapse.

**Fix.** [The hook gives Spark one request of a connection at a time](../one-answer-at-a-time.md).

**Tests.** `FetchesIT.requestsThatGoTogetherStayUnderTheServersLimitOnChunks` and `slowReadersNearTheLimitOnChunksDelayNoOtherConnection`.
