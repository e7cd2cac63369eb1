# A task whose fetch failed seemed to run for ever

**Found by** a model that read the code beside Spark's.

**How it showed.** Its stage went on counting as running, so later joins and sorts of that application were not predicted from its logs.

**Cause.** Spark logs no end for such a task.

**Fix.** When a stage starts, the tasks of its earlier attempts end, and so do all that were running when a fetch failed.

**Cost.** A sound task that outlasts both the failure and the next stage's start is no longer read ahead for.

**Test.** `ReducersTest.aTaskThatEndedInSilenceDoesNotOutlastItsStagesRetry` and `aTaskWhoseFetchFailedEndsThoughItsStageIsRetriedElsewhere`.
