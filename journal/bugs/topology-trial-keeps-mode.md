# The mode of a trial with a topology file lasted into the next cluster

**Found by** a model that tested the fixes to joining.

**How it showed.** The host joined a cluster of another authority, and stayed in `pass-through`.

**Cause.** [The agent told clusters apart by their rosters](trial-mode-outlives-its-cluster.md), and such a host has saved none.

**Fix.** With no roster, it goes by the authorities in `accepted-trust.json`. A trial with no TLS leaves no such record, and is known by its `accepted-topology.yaml` alone. A host that has neither file keeps its mode.

**Cost.** A host that goes from a topology file to joining under the same authority drops its mode too, if it has lost `accepted-trust.json`.

**Test.** `JoiningAgainIT.aModeEndsWithTheClusterThatItWasSetIn` and `aModeEndsWithTheTrialWithoutTlsThatItWasSetIn`.
