# A full ledger sends office round, and keeps a dead host's transfers

**Found by** a model that tested the core.

**How it showed.** At `transfers_max` there were ten elections in five minutes. A dead host's transfers stayed for 420 s, and no agent had a lease.

**Cause.** An agent whose report is refused has no lease, and the leader is blamed for that. Each election restarts the dead host's 120 s.

**Fix.** None yet. It is a [known issue](../../docs/known-issues.md).

**Test.** None yet.
