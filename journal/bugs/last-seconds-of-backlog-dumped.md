# The last seconds of a long backlog go at once

**Found by** a model that tested the scheduler's fixes.

**How it showed.** With no fault, a disk had 61 to 66 s of work. Near the minute, another job's fetches from an idle disk waited 5 to 8 s. With 50 s of work they waited 0.1 s.

**Cause.** `Overload.keeps` lets overdue fetches go once under 5 s of work are left, and the server's threads then wait for that disk.

**Not fixed.** The rule assumes that even a disk that collapses is soon through so little work. No other was tried.

**Test.** `SwampedDiskTest.soDoItsLastSeconds` is expected to fail.
