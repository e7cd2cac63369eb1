# A host that was off during another's shut-out does not rejoin after a lost log

**Found by** a model that tested the fixes to joining.

**How it showed.** It needed a new token, though the leader logged that hosts join again by themselves, and its `/health` was ok. 0.3.0 does not have this.

**Cause.** By reading: other hosts [give the voiding back](../trust-without-clocks.md#a-shut-out-that-is-lost-with-the-log), and a forgotten host's certificate counts as a token of its age. Only running hosts had got a newer one.

**Fix.** Hosts [give back the whole roster](../giving-back-the-roster.md), so the absent host's key comes back with the voiding.

**Test.** `LostRosterTest.aHostThatWasOffDuringAShutOutJoinsAgainAndAStrangerWithAVoidTokenIsPutOut` and `RandomRosterTest`.
