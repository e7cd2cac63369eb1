# `install` said that it had started nodes that could not reach Java

**Found by** a model that tested the operator's tools.

**How it showed.** With `JAVA_HOME` below `/root`, both nodes exited at once, and `install` exited with 0.

**Cause.** It checked Java as root, and never looked at a node that it had started.

**Fix.** It runs Java as each node's user before it changes anything. It then watches the nodes for 10 s, and fails with the log's end if one stops. It cannot wait for a leader, since the other controllers may come later.

**Cost.** Each `install` takes 10 s longer.

**Test.** `InstallFaultsIT.aFailedInstallNamesTheCauseAndLeavesTheWorkerAlone`.
