# `estimate` warned of tasks from other nights

**Found by** a model that read the code.

**How it showed.** With `--from` and `--until`, it counted every task of the directory that has no stage as left out.

**Cause.** The window chooses stages, and these tasks have none.

**Fix.** Such a task counts if any of its run lies in the window.

**Cost.** None.

**Test.** `EstimateTest.warnsOnlyOfStrayTasksThatRanInTheWindow`.
