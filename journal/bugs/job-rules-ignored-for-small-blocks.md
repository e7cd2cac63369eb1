# A priority did nothing for small blocks

**Found by** a model that tested job rules.

**How it showed.** Two like jobs with blocks of 100 kB ended together, though one had a priority.

**Cause.** [That of the five rivals](many-jobs-beat-priority-and-tenant.md). Waiting runs also went in the order in which their gangs were heard of.

**Fix.** The same, and the first tier's waiting runs go before the others'.

**Cost.** The same.

**Test.** `TiersTest`: the first job took 26 to 30 s, and now takes 17 to 18.
