# A shut-out key works for a while after the log is lost

**Found by** the model that mended joining, by reasoning.

**How it showed.** Controllers that have lost their log admit a shut-out key until the first host that had heard of the shut-out asks the leader.

**Cause.** [Only the hosts still have a copy](../trust-without-clocks.md#a-shut-out-that-is-lost-with-the-log).

**Fix.** None. It is open.

**Test.** `LostRosterTest.aShutOutKeyIsRefusedBeforeAnyHostThatHadHeardOfItAsks` is expected to fail.
