# An hourly job of 55 minutes was never at risk

**Found by** a model that tested the fixes to the reports.

**How it showed.** With `deadline: 1h`, a run that was 100 minutes old was not listed.

**Cause.** A stream that was up for nine tenths of the time was taken for a server that is restarted, and was not judged.

**Fix.** It is judged too if most of its runs meet the deadline. One that neither rests nor usually meets it still counts as a server.

**Test.** `LongLivedTest.aStreamWithNoRestIsHeldToADeadlineThatItUsuallyMeets`.
