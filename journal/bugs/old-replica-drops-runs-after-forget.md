# A replica of 9b87c53a dropped a job's real runs after a `--forget`

**Found by** the test of the [fix for many runs dated ahead](restore-revives-many-runs-dated-ahead.md), model-run. That fix, 761a2d4b, caused it.

**How it showed.** A job with one run dated a year ahead was forgotten. As leader, the old replica then had none of the job's 3 later runs, and stored neither of 2 more.

**Cause.** The order reached a year ahead, and only a new field narrowed it to exact starts. 9b87c53a ignores that field.

**Fix.** 761a2d4b is undone, so up to 100 such runs again go by their ids. An order that reaches nowhere for 9b87c53a was considered, but that replica would have kept the forgotten runs.

**Cost.** The bug that it fixed was open again, until [over 100 such runs got an order that reaches nowhere](restore-revives-many-runs-dated-ahead.md) for 9b87c53a.

**Test.** The tester's case, which needs both releases. `StoredRunsTest` is as before that commit.
