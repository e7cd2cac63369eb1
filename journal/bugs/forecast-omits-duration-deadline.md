# A deadline that is a duration was never at risk

**Found by** a model that tested the operator's tools.

**How it showed.** A running job with `deadline: 20m` was forecast to take 50 minutes more, and was not listed.

**Cause.** The forecast read only times of day from the rules.

**Fix.** While the job runs, the forecast counts the duration from its start. The first map output, from which the planner counts, is not stored, and cannot come sooner.
At first it also judged ended jobs, and a model that tested this got a false alarm. A failed job is not judged either, since its retry's duration begins afresh.

**Test.** `TimesOfNightTest.soIsOneThatOutlastsTheDurationInItsRule` and `aDurationIsNotJudgedOnceItsJobHasEnded`.
