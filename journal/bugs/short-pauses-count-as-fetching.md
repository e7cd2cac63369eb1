# Many short tasks counted as fetching from end to end

**Found by** a model that tested the operator's tools.

**How it showed.** Of a stage that only computed, `explain` and `night` said that fetching went on for 44 s. Spark's own wait was 1.5 s.

**Cause.** `Spells` filled every pause under 250 ms, so four tasks a second left none.

**Fix.** It fills none. So that the leader's work stays small, an agent packs its news into eight spells with the same sum.

**Cost.** A report has up to eight spells of a shuffle, where a second gave four. Packing moves spells within a report's interval, so the overlap of different hosts' short fetches is only approximate.

**Test.** `FetchMeterTest.shortPausesBetweenManyTasksFetchesAreNoFetching`.
