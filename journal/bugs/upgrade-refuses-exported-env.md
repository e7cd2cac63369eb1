# The changelog lacked a step for `export $(...)` in `spark-env.sh`

**Found by** the test of upgrades, model-run.

**How it showed.** A script that 9b87c53a took was refused, and no step said so.

**Cause.** [The refusal](env-exported-by-command.md) is deliberate, since such a line may set the disks. The changelog listed it only as a fix.

**Fix.** The step that runs `doctor` names it, and says what to change.

**Cost.** None.

**Test.** None, since only the changelog changed.
