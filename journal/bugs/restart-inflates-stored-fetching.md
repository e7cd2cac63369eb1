# Many short fetches counted as far more time, and more again after a restart

**Found by** a model that tested the fixes to reports.

**How it showed.** 150 reducers had fetches open for 1.8 s in all. `night` gave 15.6 s, and 36.4 s after the controller's restart. [Storing late reports](night-misses-last-fetching.md) brought the second fault.

**Cause.** Beyond 64 spells of fetching, an agent filled in the shortest pauses. It told those longer spells to each new session, and the leader stored the larger figure.

**Fix.** Agent and leader now move old spells together, which keeps their sum. An agent reports new spells as they were. A leader [takes no time twice](retold-spells-inflate-fetching.md), and leaves an earlier leader's figure alone.

**Cost.** After a failover, moved spells of several hosts can overlap more or less than the true ones did.

**Test.** `FetchMeterTest.manyShortSpellsKeepTheirSumForTheLeaderAndTheNext`.
