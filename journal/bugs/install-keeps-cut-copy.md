# `install` took a cut copy, and Spark's worker no longer started

**Found by** a model that tested the operator's tools.

**How it showed.** The hook's jar was cut short. `install` added it to `spark-env.sh`, and a whole copy with a second `install` mended nothing.

**Cause.** Nothing checked the release, and nothing was copied if its directory under `/opt` existed.

**Fix.** The archive lists its code's sums, and `install` checks them first. It always copies, and replaces every file by a rename, the framework's script and the units too. It also uses the agent's `hook` setting, which it had ignored.

**Cost.** An edit of a file under `/opt/foreflow` no longer outlasts a second `install` of the same release. The build needs `sha256sum`.

**Test.** `InstallFaultsIT`, which also kills `install` at each of its steps.
