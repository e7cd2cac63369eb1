# `estimate` took killed tasks for idle ones

**Found by** a model that tested the fixes of `install` and `estimate`.

**How it showed.** A cancelled scan that had only computed turned "No" into "Perhaps".

**Cause.** Spark logs no processor time for a killed task, and [such stages now count](estimate-drops-failed-stage.md).

**Fix.** Of a failed or killed task, only the time in fetches counts as off the processor.

**Cost.** A cancelled scan that did wait for its tables shows no such wait.

**Test.** `EstimateTest.aKilledTaskIsNotTakenForIdleThoughSparkLogsNoProcessorTime`.
