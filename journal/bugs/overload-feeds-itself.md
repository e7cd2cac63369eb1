# Overload of over 2 s fed itself

**Found by** a model that measured [large clusters](../cheaper-leases.md).

**How it showed.** Sessions ended, connections were made again and office moved, each of which gave the leader more work.

**Cause.** There were three, each shown in a test. A shard that was behind took messages that it had not read for silence. Agents dialled again every 2 s for as long as answers took longer. And seconds of missing leases counted towards the 2 s that a stall may last, so the next short stall cost office at once.

**Fix.** Silence counts only up to the shard's last sweep. Each trouble must last for its own time, or all together for 10 s. The large runs were not repeated.

A controller that is behind is as slow over the TLS handshake, so an agent now waits longer on a connection whose handshake took seconds. It therefore dials once more, and then stays.
Waiting longer whenever a new connection had not helped was tried first. Agents then came back later after a cut, and `RollCallTest` failed.

It is still open behind relays, where a model that tested it counted 88 connections in 25 s, against 92 before. From reading, an agent waits 1.5 s for its relay's trunk, and a trunk is given up after 3 s of silence. No fix for that has been tried. `RelayTest.soDoesOneBehindARelay` is expected to fail.

**Cost.** A leader whose troubles take turns keeps office for up to 10 s. A connection that dies between a slow handshake and its first prompt answer is replaced after up to 9 s, and not 2. Without TLS, which only loopback allows, or when answers take over 9 s, agents still dial again. `OverloadTest.soDoThoseWithNoTls` is expected to fail.

**Test.** `LateShardTest`, `OverloadTest`, whose simulated connections now take a round trip to open, and `RelayTest.anAgentKeepsItsConnectionToAControllerThatTakesSecondsOverEveryAnswer`, with real TLS.
