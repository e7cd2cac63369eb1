# The forecast took a start that varies for a fixed one

**Found by** a model that tested the answers about nights.

**How it showed.** Five nights had begun anywhere in two hours, and the range held 7 of 20 such nights. Chains with ten minutes between their jobs fared no better.

**Cause.** Only the median start was kept, and a gap of over five minutes was put down to the clock.

**Fix.** The range draws each start with its own deviation, and a job is overdue only beyond that. A gap of up to 30 minutes makes a dependency if it is much steadier than the start.

**Cost.** The range is [wider](../forecast-range.md).

**Test.** `TimesOfNightTest.theRangeHoldsStartsAsVariedAsTheEarlierOnes` and `SeededNightsTest`.
