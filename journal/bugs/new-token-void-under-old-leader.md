# A leader of 0.3.0 refuses new tokens for a day

**Found by** a model that tested the fixes to joining.

**How it showed.** For a day after a voiding or shut-out, it refused every token of the newer `foreflow token`. That happens after going back, and before the controllers are upgraded.

**Cause.** Tokens are [now dated back by a day](new-token-is-void.md), and 0.3.0 compares that date with the voiding's.

**Fix.** A token is dated back no further than the second after the voiding that it names. That date may be in the leader's future, so leaders now ignore a token's first day.

**Test.** `RosterRulesTest.aTokenIsDatedAfterTheVoidingThatItFollowsAsTheLastReleaseRequires` and `WhoMayJoinTest.aTokenWorksAtOnceThoughItAndTheVoidingBeforeItAreFromAClockThatIsAhead`.
