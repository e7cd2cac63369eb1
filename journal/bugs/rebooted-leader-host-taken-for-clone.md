# The leader's own host is taken for a copy after a reboot

**Found by** a model that tested the fixes to joining.

**How it showed.** A machine that ran the leader and an agent rebooted with live transfers, and kept its address. The next leader gave it no lease for 103 s. Its own name led to loopback, as on Debian. 0.3.0 does not have this.

**Cause.** [The fix for copies](clone-takes-originals-place.md) takes a machine's address from the local end of its session's connection. That was loopback before the reboot, so both the address and the boot id differed.

**Fix.** A machine is [also known by its network card](../reboot-or-copy.md), whichever address its connection has.

**Test.** `CopiedAgentTest.aMachineThatRebootsAtAnotherAddressIsKnownByItsCard`.
