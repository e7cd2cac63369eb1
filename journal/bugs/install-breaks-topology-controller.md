# `install` replaced a controller's authority by an empty file

**Found by** a model that tested [an earlier fix](topology-cluster-cannot-renew-units.md). No release has it.

**How it showed.** A folder's `authority.pem` was cut to nothing in the copy. `install` put it over the good one and restarted the controller, which could not start.

**Cause.** That fix checked the authority's files only for settings with `join`. No other file of a folder had ever been checked.

**Fix.** Before it changes anything, `install` refuses a controller's or an agent's folder if an empty file of it would replace one that is not empty.

**Limit.** A file that is cut short but not empty is still copied.

**Test.** `InstallFaultsIT.aFileThatWasCutToNothingReplacesNoneAndRestartsNoNode`.
