# A nearly cached block was held for 25 s

**Found by** a model that tested Hadoop's connectors. Beside 32 scans, a read of 64 MB of which 62 were cached took 25 s with the agent, and under 5 with none.

**Cause.** The hook's 4 s began anew for each 2 MB, and after one miss every run waited for its turn at the disk.

**Fix.** All holds of one read come to under 4 s. After that the DataNode reads on by itself. A scan takes no turn while its runs prove to be cached.
The cost: where a turn takes longer than that, scans take the head from each other, as without Foreflow.

**Tests.** `DataNodeIT.theHoldsOfOneReadComeToUnderFourSeconds` and `DiskScansTest.aCachedScanWaitsForNoTurn`.
