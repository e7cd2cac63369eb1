# A forgotten host that is renumbered drops its transfers

**Found by** the model that mended joining, by reasoning.

**How it showed.** A host that a lost log has forgotten restarts if it or its rack rejoins under another number. It does not put back the transfers that have no destination yet.

**Cause.** An agent takes another number only by a restart, which cancels its transfers.

**Fix.** None. It is open.

**Test.** `LostRosterTest.aForgottenHostThatIsRenumberedRunsOnAndSoKeepsItsTransfers` is expected to fail.
