# A self-join lost its job's rule half way

**Found by** a model that tested the core.

**How it showed.** A job of priority 1, whose tasks read their partitions twice, fetched 225 MB while one of priority 9 got 228. With single reads they got 40 and 380.

**Cause.** Every fetch lowered the shuffle's demand, so it reached zero half way. The plan then left the shuffle out, and hosts serve those first.

**Fix.** A block that has been sent lowers the demand only once. The agent knows that for the shuffles that it reads ahead. One that is all cached holds nothing, and so needs no rank.

The first form of this queued a report only when the demand fell. A model that tested it ran a stage again, whose tenant then got 501 MB against 14. Bytes that are sent now bring a report too.

**Still open.** With `read_ahead: false` the agent keeps no book of blocks, so it notices no second read. That goes before every job with a rule: priority 1 got 326 MB, and priority 9 got 6.
Restoring the demand at any request for a finished output was rejected on paper, since one retried task would then bring back a whole shuffle's.

**Test.** `DemandTest.aSelfJoinPaysTwiceAndHasWorkLeftUntilItsLastPartition` and `aStageThatIsRunAgainPaysAsItGoes`. `aSecondReadHasWorkLeftThoughNothingIsReadAhead` is expected to fail.
