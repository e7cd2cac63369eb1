# An hourly job was taken for the batch on a new batch's second night

**Found by** a model that tested the fixes to the reports.

**How it showed.** The forecast was 15.8 hours late, and `night` had 18 jobs to come that it also left out.

**Cause.** The fix for [hourly batches](hourly-batch-is-no-batch.md) wanted two earlier nights of any other batch.

**Fix.** That fix is undone.

**Test.** `LongLivedTest.anHourlyJobDoesNotEndTheSecondNightOfABatch`.
