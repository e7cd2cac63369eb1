# `install` undid pass-through after a change of the authority

**Found by** a model that tested the fixes to the operator's tools.

**How it showed.** An operator changed one setting and ran `install`. The host went from `pass-through` to `active`.

**Cause.** Any change of the settings, with a token of an authority that the host did not trust, was taken for a new cluster. But the operator's folder keeps its first token when the authority changes.

**Fix.** `install` never drops `pass-through`. It drops another mode only if the line `controllers` or `mode` has changed, and the credentials share no authority with the host or with its installed token.

**Cost.** A trial's `pass-through` lasts into the next cluster, and so does any mode if both of those lines stay the same. A host that missed a whole change of the authority, and gets a new token and one of those lines changed at once, still looks like one of a new cluster.

**Test.** `InstallFaultsIT.onlyANewClusterEndsAnOperatorsMode`.
