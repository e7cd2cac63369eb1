# Another user's query was taken for a job that had failed

**Found by** a model that tested the operator's tools.

**How it showed.** A job with a deadline failed, and a query started 5 s later. `forecast` said that the night had ended, and listed no deadline at risk.

**Cause.** Any unknown run that started when a job was ready stood in for it, as after a change of name. A failed job counts as ready.

**Fix.** A job that has run tonight has not been renamed, and neither has one whose stand-in is another user's.
A model that tested this found that the same user's short query still stood in, and that another user's hid a true renaming. So a run that ends in under a fifth of the usual time is ruled out too, and the nearest of the rest is taken.

**Cost.** A job that changes both its name and its user is late on that night, and its successor is unknown.

**Test.** `TimesOfNightTest.aQueryIsNotTakenForAJobThatHasFailedOrIsAnotherUsers`, `aShortQueryIsNotTakenForItsUsersLongJob` and `anotherUsersQueryHidesNoRenamedJob`.
