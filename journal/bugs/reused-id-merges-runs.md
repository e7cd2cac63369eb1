# Runs that share an application id are added together

**Found by** a model that tested the operator's tools.

**How it showed.** With Spark 4's `spark.master.useAppNameAsAppId.enabled`, a job's second run wrote 40.6 MB and fetched 20.3 MB in under 5 s. `explain` said that it wrote 244 MB, and that 122 MB was fetched in 28.6 s.

**Cause.** `FetchMeter`, `Stories` and the planner know a shuffle only by its application's id and its number.

**Fix.** None. It is open.

**Test.** `ReusedIdTest.theNextDaysShuffleHasItsOwnFigures` is expected to fail.
