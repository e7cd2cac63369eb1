# Slow disks send office round the replicas

**Found by** a model that tested the core.

**How it showed.** With syncs of 60 ms on every controller, office was handed on four times in a minute.

**Cause.** By reading: slow disks excuse lapsed leases only from 80 ms, but under load leases lapse from about 50.

**Fix.** None yet. It is a [known issue](../../docs/known-issues.md).

**Test.** None yet.
