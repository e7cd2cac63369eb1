# Ten seconds of a wrong clock locked nodes out for 39 days

**Found by** a model that tested joining.

**How it showed.** The leader's clock was 40 days ahead for 10 s. Afterwards commands found no leader, and that controller and every host were refused once they had restarted.

**Cause.** It renewed every certificate with a first day in the future, and none that was not yet valid was ever due.

**Fix.** A certificate that renews itself begins on its authority's first day. Checking new certificates by the host's clock would not do alone, since a bad time server moves all clocks together. A controller replaces one of its own that begins too late, and a host keeps a good certificate in place of one that has expired on arrival.

**Cost.** A certificate that is signed during such a jump lasts that much longer.

**Test.** `SigningTest.whatIsSignedByAClockThatIsFarAheadIsValidAtOnce`.
