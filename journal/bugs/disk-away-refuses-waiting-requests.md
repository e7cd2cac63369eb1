# A disk that was away refused requests that had waited

**Found by** a model that tested the fix for Spark's limit on chunks. In an outage of 2 s, 27 of 40 blocks failed for good. Plain Spark retried them.

**Cause.** That fix made requests wait for their socket. Spark then looked their indexes up during the outage, and refused them itself. A hold can do the same.

**Fix.** Requests wait for their socket only if the server has a limit on chunks. If Spark refuses one that has waited for 200 ms, for a file that is not known to be deleted, the hook closes the connection, and the client tries again.
For two minutes, only requests from before the first such refusal count, so a lasting fault takes one retry from the connection's other fetches, and not all. A second outage within that time gets no such help.

**Test.** `FetchesIT.aFetchThatWaitedUntilItsIndexWasAwayIsRetriedOnce`.
