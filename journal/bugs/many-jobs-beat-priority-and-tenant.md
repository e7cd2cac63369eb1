# Ordinary jobs took the disk from one with a priority

**Found by** a model that tested job rules.

**How it showed.** Five ordinary jobs had read 800 MB when the one with a priority, or a tenant of its own, had 370.

**Cause.** Rules ordered only the fetches that waited at the gate. Whenever the first job had none there, the others filled the kernel's queue for a second, and nothing overtakes that.

**Fix.** `FirstTier` remembers the first tier for which a disk has lately read. Lower tiers get one load at a time, and only when none is in flight, unless their fetches are nearly overdue.

**Cost.** Beside a first job that reads little, the others' runs no longer overlap. Nothing changes without rules.

**Test.** `TiersTest`. The case now gives 800 MB against 170, and 800 against 544 for tenants.
