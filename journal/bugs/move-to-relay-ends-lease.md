# An agent lost its lease as it moved to a relay

**Found by** a model that tested joining.

**How it showed.** When a cluster reached 200 hosts, each agent worked alone for a moment.

**Cause.** A session ended with its connection.

**Fix.** The agent carries its session on through the relay, and reads the direct connection for one more second. The leader gives the session to the new connection if the same node has both. If a message is overtaken, or the leader is of 0.3.0, the session ends as before.

Both connections must be on one shard, and from 400 hosts there are several. So sockets from hosts that share relays go to one shard, by their addresses, and shards are balanced by racks. Passing a session's messages between threads was rejected: most agents start before their relays, so it would have become the usual way.

**Cost.** The lease still lapses for a moment if a host dials from another address than its topology's, or if the leader has gained a shard between the two connections. No large cluster was timed with this: the benchmark's agents dial from one address.

Keeping a rack on its old shard would end the second, but a new shard would then get no socket of any old rack, which `SeatingTest.aNewLoopGetsSocketsOfOldRacks` forbids. A socket gets its thread before it has said who it is, or that it is a trunk. So both need a session or a socket that can change threads, which was not built.

**Test.** `RelayTest.anAgentKeepsItsLeaseAsItMovesToARelay`, with one shard and with five, and `SeatingTest`, whose `aRelaysTrunkJoinsItsRacksSocketsThoughALoopHasComeIntoUse` is expected to fail.
