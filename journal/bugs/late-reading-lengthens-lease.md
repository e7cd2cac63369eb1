# A renewal that was read late lengthened a hook's lease

**Found by** a model that [audited the hooks](../auditing-three-hooks.md), from reading.

**How it showed.** In a test, a renewal that lay in the pipe for 70 ms kept holds and marks for 70 ms longer.

**Cause.** A renewal had a length but no date.

**Fix.** The agent dates each one by its monotonic clock. The hook takes the least lag that it has seen for the difference of the two clocks, which a container may have.
The date is an order of its own, which a hook of 0.3.0 skips. An agent's very first renewal still runs from its reading.

**Cost.** 13 bytes for each renewal.

**Test.** `LeaseTest.aRenewalThatIsReadLateEndsNoLater`.
