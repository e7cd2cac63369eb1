# A token of Helm or of 0.3.0 can outlast a voiding

**Found by** the model that mended joining, by reasoning.

**How it showed.** Such a token still joins if its maker's clock dated it after the voiding.

**Cause.** It names no voiding, so it [goes by its date](../trust-without-clocks.md#ordering-tokens-and-voidings).

**Fix.** None. It is open.

**Test.** `RosterRulesTest.aVoidingEndsATokenOfHelmsWhoseMakersClockWasAhead` is expected to fail.
