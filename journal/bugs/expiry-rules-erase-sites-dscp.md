# The rules that end marks erased a site's own DSCP

**Found by** a model that tested the fixes to marks.

**How it showed.** Once a server had been steered, its packets with DSCP 14 left with 0, though the fabric used only 1 and 7. [Expiry](../expiring-marks.md) brought this.

**Cause.** The rules cleared all 20 values that Foreflow could ever use.

**Fix.** A renewal names its mark, and the rules clear only the marks that a server has been given.

**Cost.** Each renewal passes 20 more rules.

**Test.** `MarkExpiryTest`, with the value 14.
