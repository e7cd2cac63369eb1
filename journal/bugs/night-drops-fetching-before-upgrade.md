# `night` lost the fetching that an earlier agent had measured

**Found by** a model that tested the fixes to the answers.

**How it showed.** After the agent and then the controller had restarted, `night` stored 1 s where `explain` had 44. No release had this.

**Cause.** `FetchTimes` skipped inherited reports.

**Fix.** It reads them too.

**Cost.** None.

**Test.** `SavingsTest.aJobWasFetchingOnlyWhileAFetchWasOpen`.
