# A killed agent kept its status port

**Found by** a model that tested hung disks.

**How it showed.** Its successor scheduled, but answered no command while the disk hung.

**Cause.** A process keeps its sockets until its last thread has ended.

**Fix.** An agent allows `SO_REUSEPORT` once it has bound its port alone. A successor that finds only killed processes listening binds beside them, and has Linux give it every connection. Closing their socket by `pidfd_getfd` would need Linux 6.9 and the right to trace.

**Cost.** Another process of the agent's own user can share the port. It could already read the agent's key.

**Test.** `HungDiskIT.theSuccessorOfAnAgentThatIsStuckOnADiskGetsTheStatusPort` and `noAgentTakesTheStatusPortOfOneThatRuns`.
