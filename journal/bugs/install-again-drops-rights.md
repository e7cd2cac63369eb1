# A second `install` deleted the agent's right to read tables

**Found by** a model that tested the operator's tools.

**How it showed.** The `SupplementaryGroups=` line that the manual asks for was gone, with no word.

**Cause.** The unit was written afresh from the release's.

**Fix.** Every line of the old `[Service]` whose key the release does not set is carried over. Other changes belong in a drop-in, and the manual says so.

**Cost.** None.

**Test.** `InstallFaultsIT.aUnitKeepsTheOperatorsLinesAndRestartsAfterAnyExit`.
