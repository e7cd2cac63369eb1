# Overload of over 2 s fed itself

**Found by** a model that measured [large clusters](../cheaper-leases.md).

**How it showed.** Sessions ended, connections were made again and office moved, each of which gave the leader more work.

**Cause.** There were three, each shown in a test. A shard that was behind took messages that it had not read for silence. Agents dialled again every 2 s for as long as answers took longer. And seconds of missing leases counted towards the 2 s that a stall may last, so the next short stall cost office at once.

**Fix.** Silence counts only up to the shard's last sweep. An agent whose new connection brings no prompt answer waits up to 6 s for one. Each trouble must last for its own time, or all together for 10 s. The large runs were not repeated.

We also suspected that agents whom a swamped planner had dropped came back too soon. A test showed that no session begins while the planner is late.

**Cost.** A second dead connection in a row is left up to 4 s later. Answers that take over 6 s still cause new connections.

**Test.** `OverloadTest` and `LateShardTest`.
