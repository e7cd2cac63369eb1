# A cancelled job hid a disk's backlog

**Found by** a model that tested the scheduler's fixes.

**How it showed.** An executor was killed while its fetches waited at a disk with 85 s of other work. The disk got all its fetches at 59 s, and fell from 19 to 12 MB/s. Fetches from an idle disk waited up to 13 s.

**Cause.** Every fetch that left the queue counted as served, so the disk seemed fast enough to have no [backlog of a minute](backlogged-disk-dumped-at-a-minute.md).

**Fix.** A fetch that ends while it waits is not counted.

**Test.** `SwampedDiskTest.aBacklogStillGoesInTurnsWhenAnotherJobIsCancelled`.
