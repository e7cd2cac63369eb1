# Overload of over 2 s fed itself

**Found by** a model that measured [large clusters](../cheaper-leases.md).

**How it showed.** Sessions ended, connections were made again and office moved, each of which gave the leader more work.

**Cause.** There were three, each shown in a test. A shard that was behind took messages that it had not read for silence. Agents dialled again every 2 s for as long as answers took longer. And seconds of missing leases counted towards the 2 s that a stall may last, so the next short stall cost office at once.

**Fix.** Silence counts only up to the shard's last sweep. Each trouble must last for its own time, or all together for 10 s. The large runs were not repeated.

The dialling is [still open](../../docs/known-issues.md). We let an agent wait up to 6 s once a new connection had not helped. That ended it, but agents came back later after a cut, and `RollCallTest` failed.

We also suspected that agents whom a swamped planner had dropped came back too soon. A test showed that no session begins while the planner is late.

**Cost.** A leader whose troubles take turns keeps office for up to 10 s.

**Test.** `LateShardTest` and `OverloadTest`, whose `agentsStopDiallingAgainWhenEveryAnswerTakesSeconds` is expected to fail.
