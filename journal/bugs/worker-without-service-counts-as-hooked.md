# A worker with no shuffle service counted as a hooked server

**Found by** a model that read the hook beside Spark's source.

**Cause.** The hook announced a Spark server when `TransportContext` was loaded, which Spark's RPC does in every worker. `HOOKS` counted it, and the agent stopped following the real service's log.

**Fix.** It announces one when Spark makes a server of the module `shuffle`. In a running JVM it goes by the name of that server's thread.

**Test.** `LoadingIT.leavesSparksOtherServersAlone`.
