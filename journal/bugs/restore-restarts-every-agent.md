# A restore that forgot one host restarted every other agent

**Found by** a model that tested the ledger.

**How it showed.** The controllers were restored from a backup that was older than one absent host. All other agents exited with 75, though they kept their numbers, and the ledger ended with 0 of 3,000 acknowledged transfers.

**Cause.** An agent restarted whenever the roster grew shorter or any number changed its rack, and a restart cancels its transfers.

**Fix.** It restarts only if its own number or its own rack's changes. Hosts that the roster lacks stay in its topology as retired, since live transfers may name them, and their numbers may go to other racks.

**Cost.** None. [The forgotten host itself](forgotten-host-is-renumbered.md) was mended later.

**Test.** `StaleRosterTest.aHostThatKeepsItsNumberRunsOnThoughAnotherIsForgottenAndItsNumberGoesToAnotherRack`.
