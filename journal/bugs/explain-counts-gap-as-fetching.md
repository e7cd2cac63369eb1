# `explain` and `night` counted a job's computing as fetching

**Found by** a model that tested the answers about nights.

**How it showed.** A job read one shuffle twice, in 1.7 s, with a task of 40 s in between. `explain` said that fetching went on for 41.5 s.

**Cause.** Only the first and the last fetch of a shuffle were kept.

**Fix.** Agents report the spells in which a fetch was open, and the leader joins those of all hosts. Both commands go by them, so a run is now stored with that time. If some fetches were not timed, `explain` says that the figure may be too short.

**Cost.** A new field in reports and in stored runs, so 0.3.0 cannot read a later `/api/runs.txt` until its `fetching_seconds` lines are removed. Short pauses [still counted](short-pauses-count-as-fetching.md) at first. What an agent reports only after a job's end has been stored is missing from `night`.

**Test.** `StoriesTest.timeInWhichNoHostHadAFetchOpenIsNoFetching`, `SavingsTest.aJobWasFetchingOnlyWhileAFetchWasOpen` and `FetchMeterTest.aLeaderIsToldOfEachSpellOfFetchingOnce`.
