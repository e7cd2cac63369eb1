# An agent lost its lease as it moved to a relay

**Found by** a model that tested joining.

**How it showed.** When a cluster reached 200 hosts, each agent worked alone for a moment.

**Cause.** A session ended with its connection.

**Fix.** The agent carries its session on through the relay, and reads the direct connection for one more second. The leader gives the session to the new connection if the same node has both. If a message is overtaken, or the leader is of 0.3.0, the session ends as before.

**Cost.** Both connections must be on one shard. From 400 hosts they may not be, but there an agent goes straight only after its relays have failed it. Handing a session between threads seemed too great a risk for that.

**Test.** `RelayTest.anAgentKeepsItsLeaseAsItMovesToARelay`.
