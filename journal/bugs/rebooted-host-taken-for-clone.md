# A host that rebooted at another address is taken for a copy

**Found by** a model that tested the fixes to joining.

**How it showed.** After a clean shutdown with live transfers, it had no lease for 117 s. The roster kept its old address as long, so `mode` and `status` could not reach it. 0.3.0 does not have this.

**Cause.** [The fix for copies](clone-takes-originals-place.md). `Holders.keeps` holds the place for 120 s even after a clean end, and `Desk.enrol` takes a new address only from an agent with a lease.

**Fix.** None yet. It is a [known issue](../../docs/known-issues.md).

**Test.** None yet.
