# The new marks missed their spines under the old rules

**Found by** a model that tested the fixes to steering.

**How it showed.** On a Linux router with four spines and the rules of 0.3.0, 11 of 16 marks missed their spine. All traffic of `marks: paths` would have used two uplinks.

**Cause.** [The new marks](../neutral-marks.md) give old values new meanings, and the changelog had no step for that yet.

**Fix.** [The changelog](../../CHANGELOG.md) has the step. Old and new agents still cannot steer under one set of rules.

**Test.** None.
