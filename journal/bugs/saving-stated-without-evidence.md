# `night` stated a range of time saved that need not hold the saving

**Found by** a model that read the known issues against the promises.

**How it showed.** With no unmanaged night, slow flash got the same range as a hard disk. With one, a night that had saved nothing still got a range above zero if the mean night had saved enough. A nil estimate stood whatever the clock showed.

**Cause.** [The counters cannot tell](../what-was-saved.md#what-the-counters-cannot-tell) whether a disk would have sought, and the clock was asked only about the mean night.

**Fix.** `night` states a range only if it holds what the clock shows, for that night and for the mean one. Otherwise it says that it cannot tell. Until the clock can be asked, it adds the estimate with its condition. The model is no better than it was.

**Test.** `SavingsTest.norOneThatTheClockHasNotBorneOut`, `everyRangeThatIsStatedHoldsWhatItsNightSavedByTheClock` and `noRangeIsGivenThatTheClockContradicts`.
