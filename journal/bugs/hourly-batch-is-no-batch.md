# A batch that recurs hourly had no forecast and no night

**Found by** a model that weighed the rules for servers and streams.

**How it showed.** With no `period` and no rule, every job was left out as a stream.

**Cause.** Runs that follow each other within 90 minutes form one stint, so that an hourly job does not put off a nightly batch's end. That held even with no other batch.

**Fix.** With no other recurring job, those whose runs are mostly short, end well and rest in between are the batch. The night is still a day, and ends with its last hour's runs.

**Test.** `LongLivedTest.aWholeBatchThatRecursHourlyIsForecast`. `aStreamIsNoBatchThoughNothingElseRuns` and `anHourlyJobDoesNotEndTheSecondNightOfABatch` guard the other side.
