# A restarted controller refused joined agents until it had read its log

**Found by** a model that audited failover.

**How it showed.** It closed their connections, and both ends warned that the agent was not in the topology.

**Cause.** Where hosts join by themselves, the topology comes from the log, but an unlisted agent was treated as a mistake in a file.

**Fix.** A joined agent's greeting says that it has no file. Its connection stays open. Until it is listed it gets no session, and its word on terms is ignored. A controller that has caught up still refuses an unlisted key at the handshake.

**Cost.** None. Agents of 0.3.0 are refused as before.

**Test.** `ControllerTest.anAgentWithNoTopologyFileThatIsNotListedYetKeepsItsConnectionButGetsNoSession`.
