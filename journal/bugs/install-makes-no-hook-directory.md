# `install` passed a directory for hooks that the agent could not make

**Found by** a model that tested the operator's tools.

**How it showed.** With `hook: /run/hooks` it exited with 0, and no hook could connect.

**Cause.** The unit made only `/run/foreflow`.

**Fix.** A missing directory is made for the agent's user: by the unit if it lies under `/run`, and otherwise by `install`.

**Cost.** None.

**Test.** `InstallFaultsIT.aUnitKeepsWhatWasAddedToItsListsAndMakesTheHooksDirectory`.
