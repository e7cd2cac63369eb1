# `doctor` passed a host that could not steer

**Found by** a model that tested the fixes to marks.

**How it showed.** With an agent that ran as root and no `nft`, no packet was marked, and `doctor` named no problem. [Expiry](../expiring-marks.md) brought this.

**Cause.** It took it that root can always load the rules.

**Fix.** It has `nft` check them.

**Cost.** None.

**Test.** `MarkExpiryTest.rulesThatCannotBeLoadedFailTheirCheck`.
