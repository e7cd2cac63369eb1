# After a restore, a `--forget` that was asked again dropped another job's runs

**Found by** the test of the controller's fixes, model-run.

**How it showed.** `--forget 'load #'` was given beside `load 1`, and `runs.txt` was saved and restored into an empty directory. The same `--forget` then dropped all five runs of `load 1`.

**Cause.** A restore took over only the orders that still had a run to drop. But [an order that left numbered jobs out](forget-asked-again-drops-other-job.md) is all that says so afterwards.

**Fix.** A restore stores such an order too, in a form that covers no run. Taking over every order was not tried: a file with 1,000 of them would push the log's own out, and come back at each look.

**Cost.** One stored order for each such pattern.

**Test.** `StoredRunsTest.anotherJobOfAForgottenPatternStaysAfterARestoreThatFindsNothingToDrop`, seen failing.
