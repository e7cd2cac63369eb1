# `install` ran a site's script without its folders

**Found by** a model that tested the fixes to `install`, before they were released.

**How it showed.** A `spark-env.sh` tidied `$SPARK_HOME/tmp`. `install` ran it to check the hook's effect, and it deleted a file in `/tmp`. With `set -u`, it refused the script.

**Cause.** Spark's start scripts set that variable first, and the check did not.

**Fix.** `install` [runs nothing of the site's](../editing-a-sites-files.md). A first fix set each unassigned variable whose name ended like a folder's to a path below `/dev/null`, which missed `$SITE_SCRATCH` and the scripts that a script includes.

**Cost.** A script that returns early under a condition gets the block and no warning, and only `status` shows that its server lacks the hook.

**Test.** `HookingTest.checkingAScriptDeletesNothingThroughAnyVariableThatItsCallerSets`.
