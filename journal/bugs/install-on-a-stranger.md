# `install controller` changed a machine that is not among the peers

**Found by** a model that tested the operator's tools.

**How it showed.** It failed only once it had replaced files and started the unit.

**Cause.** `--check` looks for this machine only if the directory has a log.

**Fix.** `install` gives `--check-here`, which always looks. `--check` stays as it is, so that a file can be checked on any machine.

**Cost.** None.

**Test.** `BadInputTest`.
