# A further run of a job that had met its deadline was at risk

**Found by** a model that tested the fixes to the answers.

**How it showed.** The run was listed for the deadline that the job had already met. No release had this.

**Cause.** Every running job with no part in tonight was held to its rule.

**Fix.** A further run of a job that has ended tonight is not.

**Cost.** None.

**Test.** `TimesOfNightTest.aFurtherRunOfAJobThatHasEndedTonightIsNotAtRisk`.
