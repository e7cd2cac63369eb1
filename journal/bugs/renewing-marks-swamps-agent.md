# Renewing 2,000 connections' marks swamped the agent

**Found by** a model that tested the fixes to marks.

**How it showed.** With no fault, marks came off 14,000 to 22,000 times in 10 s on a busy machine. [Expiry](../expiring-marks.md) brought this.

**Cause.** Every 25 ms the event loop read each socket's state and sent a datagram for it, and so renewed leases late. The kernel knew a connection by its client's port alone,
so ending one mark also ended that of another host's connection from the same port number.

**Fix.** The kernel keeps one time for each server, and nothing for a connection. Two things replace what that gave.
A server that does not obey an order to unmark is renewed no more. And a renewal covers no socket without an owner, so a killed server's marks do not return with its successor.
The loop also reads at most 500 sockets at a time, and no longer takes a packet that was sent just before a late look for a stall.

| 2,000 slow readers of Spark's service, on four cores | Stalls in 10 s | The agent's share of a core |
|---|---|---|
| Before, one run | 3,357 | 56% |
| After, two runs | 0 | 25% |

While each connection had its own renewal, reviewing 256 at a time had left 5,600 to 15,200 stalls.

**Cost.** Beyond 500 connections a stall is noticed later: with 2,000, by up to 0.2 s. A paused server's stalled connection keeps its mark for up to 190 ms, where it lost it at once.
The lab's forwarder does not know a socket's owner.

**Test.** `HookedMarksTest.oneRenewalServesAllOfAServersConnections` and the two after it, `SocketMarksTest.thousandsOfSocketsTakeTurnsAndEachStallIsStillFound` and the next, and `MarkExpiryTest`'s replaced server.
