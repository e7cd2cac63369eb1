# A woken leader called its ledger complete

**Found by** a model that tested the core.

**How it showed.** A paused and deposed leader answered `ledger: complete`, and lacked 1,000 acknowledged transfers.

**Cause.** The status repeated the roll call of the last cycle before the pause.

**Fix.** A leader asks its quorum before it says `complete`. Going by the clock, as `ready` does, would miss a pause of under two election timeouts.

**Cost.** Each reading of a leader's status, or of a gauge made from it, waits for a round trip to a follower, for at most 500 ms.

**Test.** `ControllerStatusTest`.
