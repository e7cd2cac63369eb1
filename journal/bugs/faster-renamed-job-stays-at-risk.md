# A renamed job that had become faster stayed at risk

**Found by** a model that tested the fixes to the reports.

**How it showed.** It ended well after 25 minutes in place of 60, and the same rule matched both names. The old name stayed late.

**Cause.** [A stand-in for a job with a deadline](stand-in-drops-deadline.md) had to take half the usual time.

**Fix.** That holds only if the stand-in has no deadline of its own.

**Test.** `TimesOfNightTest.itDoesIfTheSameRuleMatchesIt`.
