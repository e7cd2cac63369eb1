# For 11 days after a recovery, two more gave the same term

**Found by** the test of the core, model-run.

**How it showed.** A directory was recovered, and later a copy of it. 129 epochs were given twice.

**Cause.** [The clock orders recoveries](recover-reuses-epoch.md), but the term also jumped by at least a million, which after one recovery is ahead of the clock.

**Fix.** The term jumps to the clock whenever that is ahead, and by a million only otherwise.

**Cost.** None.

**Test.** `TermsTest.aSecondRecoveryGoesBeyondTheFirstFromACopyThatWasRecoveredBefore`.
