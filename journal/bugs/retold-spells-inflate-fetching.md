# Each restart of an agent added to an ended job's fetching

**Found by** a model that tested the late fixes.

**How it showed.** `night` gave 2.7 s, and 6.6 and 9.7 s after two restarts. [Storing late reports](night-misses-last-fetching.md) brought this.

**Cause.** The next agent tells all spells again, with dates that have slipped a little, and the leader joined each to its original.

**Fix.** The leader takes from a report only the time since it last heard of that account.

**Cost.** None.

**Test.** `StoriesTest.fetchingThatTheNextAgentTellsAgainCountsOnceThoughItsDatesHaveSlipped`.
