# A second `install` dropped an added `ReadWritePaths=`

**Found by** a model that read the code.

**How it showed.** The controller's unit lost the line, which a directory of the operator's choice needs.

**Cause.** [Only keys that the release does not set](install-again-drops-rights.md) were carried over, but some keys are lists.

**Fix.** For those keys, whole lines are compared.

**Cost.** None.

**Test.** `InstallFaultsIT.aUnitKeepsWhatWasAddedToItsListsAndMakesTheHooksDirectory`.
