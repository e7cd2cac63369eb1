# A woken leader calls its ledger complete

**Found by** a model that tested the core.

**How it showed.** A paused and deposed leader answered `ledger: complete`, and lacked 1,000 acknowledged transfers. A second later it was right.

**Cause.** The status repeats the roll call of the last cycle before the pause.

**Fix.** None yet. It is a [known issue](../../docs/known-issues.md).

**Test.** None yet.
