# `--forget` refused the last of a job's numbered steps

**Found by** a model that tested the fixes to forecasts.

**How it showed.** After `step1_#` was forgotten, `--forget 'step2_#'` matched nothing.

**Cause.** With no other step to tell it from, the job is listed as `step#_#`, and a pattern had to equal the listed name.

**Fix.** A pattern may also be narrower than the listed name.

**Cost.** None.

**Test.** `JobNamesTest.theLastOfSeveralStepsCanBeForgottenByTheNameThatItHadAmongThem`.
