# A job that another stood in for lost its deadline

**Found by** a model that tested the operator's tools.

**How it showed.** A job with a deadline never started, and its user began other work at about that time. No deadline was at risk for the rest of the night.

**Cause.** The deadline was looked up by the stand-in's name, which matched no rule.

**Fix.** A stand-in has the deadline of the job that it replaces, and the forecast says that it may be other work. One with another deadline of its own replaces no such job, nor does one with none that ends in under half the usual time. Times cannot tell a longer one from a change of name.

**Test.** `TimesOfNightTest.aStandInHasTheDeadlineOfTheJobThatItReplaces`, `oneWithAnotherDeadlineIsAnotherJob` and `aRunOfAThirdOfItsLengthMeetsNoDeadlineForIt`.
