# A stream that had been tried the day before counted as a batch job

**Found by** a model that tested the fixes to forecasts.

**How it showed.** A stream ran for ten minutes, and for good from about that time the next day. The forecast was 9.6 hours late. [The fix for one hang](one-hang-hides-a-new-job.md) brought this.

**Cause.** Any short run within 90 minutes of a long one's time of day made that a hang.

**Fix.** All of the name's runs must keep to the schedule within half an hour, and the long one must have ended.

**Cost.** None.

**Test.** `LongLivedTest.aServerDoesNotEndTheNight`.
