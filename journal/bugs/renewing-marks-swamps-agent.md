# Renewing 2,000 connections' marks swamped the agent

**Found by** a model that tested the fixes to marks.

**How it showed.** With no fault, marks came off 14,000 to 22,000 times in 10 s. [Expiry](../expiring-marks.md) brought this.

**Cause.** The event loop sent two datagrams for each connection every 25 ms, and so renewed the hook's lease late.

**Fix.** Only in part, so it is open. A mark is now renewed only when the lease's end has moved, and the second datagram is sent once for all connections. Three runs then had 8,700 to 19,300 stalls, on a busy machine.
Reviewing 256 connections at a time gave 5,600 to 15,200. With no pause between rounds it gave 3,400 and 5,300, but took a whole core. Neither was kept.
One renewal for all of a server's connections has not been tried.

**Test.** None yet. Only the finder's script shows it.
