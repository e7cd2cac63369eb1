# A planner's long round ended no lease

**Found by** a model that compared the promises with their history.

**How it showed.** A round of planning could take up to half of its interval, while reports waited and agents kept their leases.

**Cause.** A plan counted as [due one interval after the last](../late-planner.md).

**Fix.** That allowance is gone. Every lease ends 190 ms after a round that is still running began.

**Cost.** A round of over 150 ms can suspend leases until it ends. Rounds have taken 69 ms at 2,400 hosts and 306 at 10,000, and were not timed again.

**Test.** `LongRoundTest`. `PunctualityTest`'s cases of the allowance went with it.
