# An agent never dialled a controller again that had died just after its move to a relay

**Found by** a model that tested the core. Version 0.3.0 does not have it.

**How it showed.** Whenever that controller led again, the agent had no lease until office moved on. Only a restart of the agent mended it.

**Cause.** The direct connection is kept for a second after the move. If it closed meanwhile, hanging up on it threw, since Netty empties a closed channel's pipeline. It was thus never forgotten, and threw again when the relayed connection was lost, before the next dial was planned.

**Fix.** Hanging up on a closed connection does nothing.

**Cost.** None.

**Test.** `RelayTest.anAgentDialsAgainIfTheControllerHangsUpJustAfterItHasMovedToARelay`.
