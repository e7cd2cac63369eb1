# `estimate` counted days of work after `--until`

**Found by** a model that tested the answers.

**How it showed.** For a server that began in the window, it counted 2,105,600 s for 32,000, and said "No" for "Worth a trial".

**Cause.** It used `import`'s rule, which keeps such an application whole.

**Fix.** It counts the stages that began in the window.

**Cost.** A batch job that runs past `--until` counts only in part.

**Test.** `EstimateTest.countsNothingThatBeganAfterUntil`.
