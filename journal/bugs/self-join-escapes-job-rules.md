# A self-join lost its job's rule half way

**Found by** a model that tested the core.

**How it showed.** A job of priority 1, whose tasks read their partitions twice, fetched 225 MB while one of priority 9 got 228. With single reads they got 40 and 380.

**Cause.** Every fetch lowered the shuffle's demand, so it reached zero half way. The plan then left the shuffle out, and hosts serve those first.

**Fix.** A block that has been sent lowers the demand only once. The agent knows that for the shuffles that it reads ahead. One that is all cached holds nothing, and so needs no rank.

**Test.** `DemandTest.aSelfJoinPaysTwiceAndHasWorkLeftUntilItsLastPartition`.
