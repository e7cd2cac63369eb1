# One odd night decided a job's forecast

**Found by** a model that tested the operator's tools.

**How it showed.** A job took three hours on four nights, and then ten minutes with one shuffle fewer. It was forecast to take ten minutes, and its deadline was not at risk.

**Cause.** A job's shape was learnt only from the runs with as many shuffles as the newest, so that a changed plan counts at once.

**Fix.** The newest plan counts only if its runs take within 1.5 times the job's usual length. So a plan that also changes the length counts from its third night, as any change of length does.

**Test.** `OddNightsTest`.
