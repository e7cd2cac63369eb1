# A stranger who joined just after the log was lost stayed

**Found by** the model that had hosts give back shut-outs.

**How it showed.** A leader with an empty log admitted a host with a voided token. The voiding came back seconds later, and that host kept its lease.

**Cause.** The roster did not say what each host had joined with.

**Fix.** Each entry has the lowest voiding that ends its token. When [a later voiding comes back](../giving-back-the-roster.md), such a host loses its key, unless the lost roster had it too.

**Cost.** 6 bytes for each host.

**Test.** `LostRosterTest.aHostThatWasOffDuringAShutOutJoinsAgainAndAStrangerWithAVoidTokenIsPutOut` and `RandomRosterTest`.
