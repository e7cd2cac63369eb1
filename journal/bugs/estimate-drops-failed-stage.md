# `estimate` left out stages in silence, and gave the opposite verdict

**Found by** a model that tested the answers.

**How it showed.** Reducers waited for 80% of their time until the job was cancelled, and it said "No". In a log with no task events it dropped every stage with no shuffle, and said "Worth a trial" for waits of 2% (`estimate-drops-scans-without-task-events`).

**Cause.** It took its stages from the list that `import` replays, which has only those with a task that succeeded.

**Fix.** It starts from every submitted stage. It also reads the log of an application that died as far as that goes, and names tasks whose stage is missing.

**Cost.** None.

**Test.** `EstimateTest.countsAStageWhoseOnlyTaskWasKilled`, `countsAStageWithNoShuffleAndNoTaskEvents` and `countsAnApplicationThatDiedBesideOneThatEnded`.
