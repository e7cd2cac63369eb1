# `hook --attach` reported success for a server that the hook left alone

**Found by** a model that tested the connectors, on Spark 3.4.4. The command said that the hook reached new connections, and the agent saw none.

**Cause.** The command asked only whether the hook had loaded.

**Fix.** The hook also leaves its reason for refusing a server in a system property. The command prints it, and exits with 2.

**Test.** `HookCommandIT.attachingFailsForAServerThatTheHookLeavesAlone`.
