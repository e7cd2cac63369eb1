# A probe that returned hid that all of a disk's lookups were stuck

**Found by** a model that read [the agent's rest](../an-agent-at-rest.md). It was never released.

**Cause.** The probe had moved off the disk's four threads, so it no longer queued behind them, and each return counted as the disk's answer. New lookups then each waited for their limit, and the log never named the disk.

**Fix.** No probe is made while all four are reading.

**Test.** `LookupPoolTest.nobodyWaitsOnceAllLookupsAreStuckThoughAProbeWouldReturn`.
