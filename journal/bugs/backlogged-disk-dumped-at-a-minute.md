# A backlogged disk got all of its fetches at 59 s

**Found by** a model that tested the changes to holds.

**How it showed.** A disk of 40 MB/s had 85 s of fetches, with no fault. At 59 s all that were left went to the server. The disk fell to 15 MB/s, and fetches from an idle disk waited 16 to 21 s.

**Cause.** [The rule for holds of a minute](../holds-of-a-minute.md) priced the queue too low, so the disk never seemed swamped:

- Its best rate began as a guess of 150 MB/s, and a lower one was believed only after 55 s.
- That rate is credited with seeks, but a queue of neighbouring blocks is charged none.
- Anything under 69 s counted as under a minute.

**Fix.** `Arrears` also judges in hindsight. If a disk has worked for 50 s of the last minute with no more streams than it bears, its queue is compared with what it really served. Both are counted alike.

We first tried the disk's latest measured rate, for a disk that had been mostly busy. That left 9 of the test's 25 cases failing, and brought holds of a minute back to six simulated nights.
Counting a paused machine as at work, or a block that flows again as work undone, brought them back to four nights in 7,400.

**Test.** `SwampedDiskTest.aBacklogOfOverAMinuteStillGoesInTurns`, for 20 to 200 MB/s and 62 to 100 s of work. Without the fix, 15 of its cases fail.

**What is left.** A disk that was crowded for over 10 s of the minute is still judged by its best rate alone. That probably explains one real run, in which lapsed leases let 420 fetches go, and the idle disk's fetches then waited 14 s.
Asking for only 30 s of steady work did no harm in 5,900 simulated nights, but was not tried on a real disk.
