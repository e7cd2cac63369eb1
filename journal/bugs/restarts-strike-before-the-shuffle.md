# `RollingRestartIT` failed on an overloaded machine

**Found by** a model that ran the long suites.

**How it showed.** At a load of 150, its check that each restart struck amid fetches failed. No fetch had failed.

**Cause.** Faults come at fixed times, from 9 to 35 s. The jobs took 123 s, so the first must have come before any block was served. The test is right to refuse such a run.

**Fix.** It is tagged `timed`, as is the test in `SparkIT` with the same check. It passed on four cores of its own.

**Test.** `RollingRestartIT`.
