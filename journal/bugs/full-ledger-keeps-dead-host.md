# A full ledger sent office round, and kept a dead host's transfers

**Found by** a model that tested the core.

**How it showed.** At `transfers_max` there were ten elections in five minutes. Each restarted the dead host's 120 s of silence.

**Cause.** An agent whose report is refused has no lease, and the watchdog blamed the leader. Every replica has the same ledger.

**Fix.** While the ledger lacks room, missing leases are not held against the leader.

**Cost.** With a full ledger, a leader that is too far from [agents of 0.3.0](slow-disks-pass-office-round.md) keeps office too.

**Test.** `UselessLeaderTest.officeStaysWhenTheLedgerIsFull`.
