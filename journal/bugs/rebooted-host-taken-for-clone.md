# A host that rebooted at another address is taken for a copy

**Found by** a model that tested the fixes to joining.

**How it showed.** After a clean shutdown with live transfers, it had no lease for 117 s. The roster kept its old address as long, so `mode` and `status` could not reach it. 0.3.0 does not have this.

**Cause.** [The fix for copies](clone-takes-originals-place.md). `Holders.keeps` holds the place for 120 s even after a clean end, and `Desk.enrol` takes a new address only from an agent with a lease.

**Fix.** An agent that is ending tells the leader, which logs it. A join also names the machine's network cards, by which it is known after a crash. Either way the next agent waits only until the last has been away for 5 s.
The roster takes a new address from an agent without a lease, once the listed machine has missed three questions. See [the decision](../reboot-or-copy.md).

**Cost.** A join grows by about 22 bytes for each address, up to eight. A host that crashes with live transfers, and returns with another address and another card, still waits up to 120 s for a lease.

**Test.** `CopiedAgentTest`, and the reboots in `RandomRosterTest`.
