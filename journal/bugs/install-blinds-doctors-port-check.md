# `install`'s own line hid a wrong shuffle port from `doctor`

**Found by** a model that tested the operator's tools.

**How it showed.** Nothing listened on the executors' port, and `doctor` exited with 0.

**Cause.** Any line that added to `SPARK_WORKER_OPTS` put the whole variable in doubt, and the check was skipped.

**Fix.** The reader keeps the part of a variable that no condition decides on. An option counts if that part and the whole agree on it.

**Cost.** None.

**Test.** `HookChecksTest.linesThatAddToTheWorkersOptionsHideOnlyAPortThatTheyMayChange`.
