# `night` gave a range of time saved that its own nights contradicted

**Found by** a model that read the journal.

**How it showed.** With a managed night longer than an unmanaged one, `night` still gave a saving and a range above zero.

**Cause.** The range is a fixed factor around a model of seeks, which leaves out order, paths and Foreflow's own costs.

**Fix.** If the difference between the mean lengths of unmanaged and managed nights lies outside the estimates' mean range, `night` says that it cannot tell, and gives no range. Until there is an unmanaged night, it says that it cannot tell how the night's length has changed. The model is no better than it was.

**Cost.** None.

**Test.** `SavingsTest.noRangeIsGivenThatTheClockContradicts`.
