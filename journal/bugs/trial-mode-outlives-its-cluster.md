# A trial's mode lasted into the next cluster

**Found by** a model that tested the operator's tools.

**How it showed.** A host acted only on an application of the old cluster, or was `active` after `init --observe`.

**Cause.** The saved mode outranks the file's, and the procedure keeps the agent's directory.

**Fix.** `install` drops the saved mode, and says so, if the settings have changed and the new credentials share no authority with the host.
The authority alone was rejected as a sign: a host that was off during its change would have lost an operator's `pass-through`.
That rule was still too wide, and [has been narrowed](install-drops-mode-after-authority-change.md).

**Cost.** A new cluster with the very same `agent.yaml` keeps the mode, as does a host that is set up by hand. The manual names the file.

**Test.** `InstallFaultsIT.onlyANewClusterEndsAnOperatorsMode`.
