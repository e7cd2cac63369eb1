# Futile handovers delay a needed one

**Found by** a model that tested the core.

**How it showed.** After five minutes of a slow network, a leader that was cut off from all agents kept office for 36 s, in place of 5.

**Cause.** One count of handovers doubles the wait for every kind of trouble, and good service does not reset it.

**Fix.** None yet. It is a [known issue](../../docs/known-issues.md).

**Test.** None yet.
