# `install` undid pass-through after a change of the authority

**Found by** a model that tested the fixes to the operator's tools.

**How it showed.** An operator changed one setting and ran `install`. The host went from `pass-through` to `active`.

**Cause.** Any change of the settings, with a token of an authority that the host did not trust, was taken for a new cluster. But the operator's folder keeps its first token when the authority changes.

**Fix.** `install` drops no mode. [The agent does](trial-mode-outlives-its-cluster.md), by the leader's word on which authorities came before.
A narrower rule in `install` still mistook a host that had missed a whole change, if it got a new token and other `controllers` at once.

**Cost.** None.

**Test.** `InstallFaultsIT.anOperatorsModeOutlastsANewTokenAndOtherControllers` and `JoiningAgainIT.aModeOutlastsAChangeOfTheAuthorityThatItsHostHasMissed`.
