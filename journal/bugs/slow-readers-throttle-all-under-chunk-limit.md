# Slow readers stopped other jobs under a limit on chunks

**Found by** a model that tested the fix for that limit. Beside 100 slow readers and a limit of 128, a fetch of 2 MB stood still, even after the agent's death.

**Cause.** That fix made a connection wait while others used three quarters of the limit.

**Fix.** No connection waits for another.

**Test.** `FetchesIT.slowReadersNearTheLimitOnChunksDelayNoOtherConnection`.
