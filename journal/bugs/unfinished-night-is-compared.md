# `night` compared a night that was not over

**Found by** a model that tested the operator's tools.

**How it showed.** Between two of tonight's jobs, the mean length of managed nights included tonight's first 20 s, and so showed hours of saving where there was none.

**Cause.** A night counted as over whenever none of its jobs was running.

**Fix.** It must also have no job still to come, as the forecast sees it. `night` says how many there are.

**Test.** `SavingsTest.aNightWhoseNextJobIsNotYetDueIsNotCompared`.
