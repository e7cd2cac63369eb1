# A token of Helm's or of 0.3.0's could outlast its voiding

**Found by** the model that [took clocks out of trust](../trust-without-clocks.md).

**How it showed.** In a test, such a token whose maker's clock was ahead still joined after `--void-tokens`.

**Cause.** It names no voiding, and so goes by its date. The voiding's number came from other clocks.

**Fix.** The chart keeps the latest date of all its tokens in its Secret. `hosts` voids beyond that, and beyond the token in its own directory.
[The decision](../trust-without-clocks.md#ordering-tokens-and-voidings) shows why a token that is known only elsewhere cannot be covered.

**Cost.** After such a voiding, Helm's next tokens are void until its clock has passed that date.

**Test.** `ChartIT.theSecretKeepsTheLatestDateThatAnyOfItsTokensHasHad` and `VoidingsTest.aVoidingEndsTheDirectorysOwnTokenThoughItsMakersClockWasAhead`. `RosterRulesTest.aVoidingEndsATokenOfHelmsWhoseMakersClockWasAhead`, which voids from elsewhere, is expected to fail.
