# A restored leader called its ledger complete without a host that it had forgotten

**Found by** a model that tested the ledger.

**How it showed.** All controllers were restored from a backup that was older than one host's joining, while that host was paused. The leader said `complete` with 0 of its 1,000 acknowledged transfers.

**Cause.** The roll call awaited the hosts of the roster, which goes back with the log. A loss that only a copy of the roster had shown did not open the roll call at all.

**Fix.** After a loss, and while the roster is empty, each leader also awaits the hosts that it may lack, for the 120 s that a silent host gets. Either kind of evidence counts. With no witness at all, [no leader can tell](../roll-call.md#what-no-design-can-reach).

**Cost.** Where hosts join by themselves, the ledger is `recovering` for at least 120 s after a loss. Placement does not wait for that.

**Test.** `ForgottenHostTest`.
