# An upgrade step changed the agent's user

**Found by** a model that tested the operator's tools.

**How it showed.** The changelog offered to copy the new units. The agent then ran as `spark`, and both units lost their `JAVA_HOME`.

**Cause.** `install` writes those into each unit's own file.

**Fix.** The step is now to run `install` on `/etc/foreflow`, which needs no copied folder. If no server is running, it keeps the unit's user.

**Cost.** None.

**Test.** `InstallFaultsIT.theManualsUpgradeRenewsTheUnitsAndKeepsTheirUser`.
