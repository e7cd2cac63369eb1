# A voiding locked out a host that was away for repair

**Found by** a model that tested the core.

**How it showed.** A host was off for three days, in which another joined its rack and the tokens were voided. It then got no lease.

**Cause.** The newcomer took its entry, so the roster forgot its key. Its certificate then counted as a void token.

**Fix.** An entry keeps its last eight hosts. They return by their own certificates, a shut-out of one's name bars its key, and `hosts` lists them, so a stranger among them is seen.
Taking every old certificate was rejected, since it would let in those that the roster has put out.

**Cost.** Up to nine times the roster's size, where hosts are replaced all the time. A host whose number has changed hands nine times, which takes 18 days or more, still needs a token after a voiding.

**Test.** `RosterRulesTest.aHostWhoseNumberHasGoneToOthersReturnsAfterAVoiding` and `theKeyOfAHostWhoseNumberHasGoneToOthersStaysOutOnceShutOut`.
