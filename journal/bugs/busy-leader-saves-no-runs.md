# A busy leader answered an error in place of its runs

**Found by** the test of the controller's fixes as a lead, and shown on a real controller, model-run.

**How it showed.** With 99,000 runs, `/api/runs.txt` said "the node does not answer" just after a restart, and while a saved file of those runs was a source. Plain `curl` would save that text as the backup.

**Cause.** The route had the status port's limit of 2 s. So had `--forget`, which would then take effect after its error. Every such answer had status 503, but the manual gave no command that heeds it.

**Fix.** Both routes answer when they are done. The manual's command uses `curl --fail`, and replaces the last backup only on success. A replica that does not lead still answers 503.

**Cost.** A hung controller leaves those two requests waiting. `jobs` gives up after 30 s.

**Test.** `FollowingSourcesTest.aBusyLeaderStillSavesAndForgetsItsRuns`, seen failing.
