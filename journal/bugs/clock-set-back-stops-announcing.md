# A clock that was set back stopped announcements

**Found by** a model that tested the agent under faults.

**How it showed.** None of 50 large blocks was announced as it was written.

**Cause.** An output was old if its date came before the clock's reading at the agent's start.

**Fix.** An output that appears in a watched directory is new. Any other is old if its age is more than the agent's, by the monotonic clock.

**Cost.** None.

**Test.** `SparkAdapterTest.anOutputThatAppearsUnderWatchIsNewWhateverItsDate`.
