# A job that had grown was forecast at its old length

**Found by** a model that tested the fixes to the reports.

**How it showed.** It took three hours on two nights, with one more shuffle. It was forecast at one hour, and its deadline was not at risk.

**Cause.** The first fix for [an odd night](one-odd-night-sets-forecast.md) took the plan nearest to the median length.

**Fix.** The newest plan counts again, but for a short night's.

**Test.** `OddNightsTest.itsShapeIsTheNewestButForOneShortNight` and `aJobThatGrewLastNightMayTakeAsLongAgain`.
