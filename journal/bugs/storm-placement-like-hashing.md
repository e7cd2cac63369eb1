# A storm was placed hardly better than by hashing

**Found by** a model that compared the benchmark's results across commits.

**How it showed.** On 2,400 hosts, the busiest link had 1.036 times the least possible load, and 1.040 with hashing.

**Cause.** `Labels.of` deals a host's transfers by count, with no regard to their sizes or destinations.

**Fix.** The leader [chooses the paths of a few large transfers](../levelling-the-links.md).

**Cost.** A message for about 0.6% of a storm's transfers.

**Test.** `StormBalanceTest`, which also shows that hashing misses its bound, and `PredictionTest.aPathThatWasChosenBeforeTheFetchHoldsUntilAPlanHasWeights`.
