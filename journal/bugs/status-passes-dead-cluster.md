# `status --all` passed a cluster whose agents were all dead

**Found by** a model that tested the operator's tools.

**How it showed.** Once all were retired, it said `0 of 0 agents are healthy` and exited with 0.

**Cause.** An empty list of hosts counted as success.

**Fix.** `--all` says that no host is in service, and fails.

**Cost.** None.

**Test.** `CommandsTest.allIsRefusedWithNoHostInService`.
