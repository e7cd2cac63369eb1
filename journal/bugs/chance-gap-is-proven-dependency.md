# A gap that was steady by chance was shown as a proven dependency

**Found by** a model that tested the fixes to the answers.

**How it showed.** After three nights, 12 of 60 independent jobs had a predecessor with no `?`. No release had this.

**Cause.** The steadiest of many candidates counted as proven from the third night.

**Fix.** It is proven only if chance, over all the candidates, would do as well less than once in twenty.

**Cost.** An unproven link still counts in the order and the expected end.

**Test.** `TimesOfNightTest.aLongWaitIsProvenOnlyIfItIsTooSteadyForChance`.
