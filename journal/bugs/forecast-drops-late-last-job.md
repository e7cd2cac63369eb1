# The forecast dropped a failed or late last job in silence

**Found by** a model that tested the answers about nights.

**How it showed.** While a job of three hours awaited its retry, the night was said to have ended two minutes ago.

**Cause.** A job that nothing waits for was given up after 10 s, and only running jobs were ever named as left out.

**Fix.** A failed job is expected again for half an hour, and the range allows as long for a late one. Every expected job that has been given up is named.

**Cost.** The range is [wider](../forecast-range.md).

**Test.** `TimesOfNightTest.aLastJobThatHasFailedOrIsLateIsAllowedForAndThenNamed`.
