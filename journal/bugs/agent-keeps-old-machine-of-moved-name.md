# An agent stays with a controller's old machine after its name has moved

**Found by** a test of [the fix for a moved name](name-takeover-keeps-old-replica.md), model-run.

**How it showed.** The replaced controller was started again, and waited as `recovering`. An agent whose DNS lagged dialled it, and was still connected 40 s after its host had the new address. When the newcomer led, that agent had no lease until office was handed on.

**Cause.** Only the replicas' links look a name up again, and a controller that is recovering keeps agents' connections.

**Fix.** A controller that has known no leader for 10 s closes each connection to its `listen` port within 4 to 8 s of its making. Whoever dials again looks the name up.
That also serves relays, switches, agents of earlier releases, and an old machine that is cut off from its peers and so never learns that it was replaced.

Having agents look names up as they run was considered. A relay cannot tell who leads, so it would have left a working leader as soon as its own DNS changed.

**Cost.** While a cluster has no quorum, its agents make new connections about every 6 s, each at a time of its own.

**Test.** `RelayTest.agentsAndRelaysLeaveAReplacedControllerThatRunsOn`. It takes the place of a first test, whose old machine claimed to lead its own log, as no replaced one can.
It moves the port and not a name, and it covers a relay too. `MovedNameTest` shows the other half, that an agent which dials again looks the name up. It was seen to fail with a resolver that keeps its first answer.
