# Renewing 2,000 connections' marks swamped the agent

**Found by** a model that tested the fixes to marks.

**How it showed.** With no fault, marks came off 14,000 to 22,000 times in 10 s. [Expiry](../expiring-marks.md) brought this.

**Cause.** The event loop sent two datagrams for each connection every 25 ms, and so renewed the hook's lease late.

**Fix.** A mark is renewed only when the lease's end has moved. The datagram that tells the rules from a closed firewall is sent once for all connections.

**Cost.** None.

**Test.** Only the finder's script shows it.
