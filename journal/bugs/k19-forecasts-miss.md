# K19: forecasts were over 10% off, a bystander was learnt as a predecessor, and a test was loosened

**Found by** the measurements in [the forecast's entry](../forecast.md), model-run.

**How it showed.** 4 of 30 simulated nights were forecast over 10% off. On real Spark, an application that ran beside a chain's first was learnt
as a second predecessor. Commit 11082f4b widened a limit in `ForesightTest` from 2 s to 30 s, and 9ab441b6 brought it to 5 s.

**Cause.** The test: with 2 s put back, the forecast is 4.5 s early in 2,900 s. The expected end is the median of 200 draws, and the test's nights vary, so that
median is not the sum of the usual lengths. A sum of skewed lengths moves it by +5.6 s, and leaving each waiting job out one time in twenty by -7.6 s, both with 200,000 draws. Taking only 200 adds -2.4 s.
With no variation in the draws it is exact. A first guess blamed the jobs that are left out alone, but without them the forecast is 8.6 s late.

The other two lie in what is known. A new job has no earlier length. A bystander that ends with the real predecessor on every night leaves the same record as a second predecessor would.

**Fix.** The limit is 2 s again. The draws for the expected end vary a length evenly to both sides, and only those for the range are skewed. Jobs are left out as often as earlier nights
left them out, and at most one time in twenty.

The first attempt only added a 2 s test with nights that are all alike, which a second reader rightly found less strict. The second had no cap on how often jobs are left out. A renamed job
looks left out, so it forecast early.

| On the 30 nights of deep pipelines | Within 5% and 10% at half way | At the worst from then on |
|---|---|---|
| Before, at b2dc0887 | 16, 25 | 14, 23 |
| With no cap | 14, 26 | 9, 23 |
| With the cap | 17, 25 | 11, 23 |

The other two are open, and no fix is seen while only times are known. A bystander is dropped once it ends after the job's start on one night, or once its gaps are less steady than the real predecessor's.

No rule can pass either test and be right in general, since each has a twin with the same stored runs and another answer. In the bystander's test, `ledger` and `backup` differ only in name, so the
runs are the same whichever of them `report` waits for. The new job's test stores nothing of its length, so the runs are the same whether it ends at 04:00 or at 08:00, and no forecast is within a tenth of both.

**Cost.** Three fewer of those nights stay within 5% throughout. No makespan changed.

**Test.** `ForesightTest.theForecastFollowsTheChainAndSlipsWithIt` and `afterNightsThatWereAllAlikeTheForecastIsTheSumOfTheChain`. Expected to fail: `TimesOfNightTest.aJobThatOnlyEndsBesideAPredecessorIsNotLearntAsOne` and `aNightThatANewJobEndsIsForecastWithinATenth`.
