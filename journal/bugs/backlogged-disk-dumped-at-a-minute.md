# A backlogged disk got all of its fetches at 59 s

**Found by** a model that tested the changes to holds.

**How it showed.** A disk of 40 MB/s had 85 s of fetches, with no fault. At 59 s all that were left went to the server. The disk fell to 15 MB/s, and fetches from an idle disk waited 16 to 21 s.

**Cause.** [The rule for holds of a minute](../holds-of-a-minute.md) priced the queue too low, so the disk never seemed swamped:

- Its best rate began as a guess of 150 MB/s, and a lower one was believed only after 55 s.
- That rate is credited with seeks, but a queue of neighbouring blocks is charged none.
- Anything under 69 s counted as under a minute.

**Fix.** `Arrears` alone judges, in hindsight. It compares the queue with what the disk really served while it worked steadily, and counts both alike. It needs 20 s of such work in the last minute, and otherwise goes by the best recent rate.

A first fix asked for 50 s, beside the old estimate. With a real agent that was paused for 0.8 s, 712 fetches went for the lapse, and kept the disk crowded for 52 s. All the rest then went at 59 s, and the idle disk's fetches waited up to 12 s.
That crowd lasted because the agent's loads took most of the disk. So such time counts as steady too, unless the disk gives under half of what it once did. In one more real run, 715 fetches went for a lapse, the rest kept their turns, and after the minute the idle disk's waited 0.9 s at most.

These were tried on the 738 simulated nights that had the longest waits, of about 7,000 and the tests' own. Each brought back holds of a minute at disks that had time for them.

| Attempt | Nights that failed |
|---|---|
| Believing 5 s of steady work, with no best rate | 6 |
| Forgetting the first guess as soon as any rate is measured | 1, whose disk was measured during a fault |
| Letting the best rate fade while the disk is crowded | 1 |
| Counting a crowd that loads outweigh, whatever the disk's rate | 1 |

Earlier, the disk's latest measured rate failed six nights. Counting a paused machine as at work, or a block that flows again as work undone, failed four in 7,400.

**Cost.** Those 738 nights take 0.05% longer in the geometric mean, and the worst 12%. Of 6,000 fresh nights two fail, both at [a disk that stands still](../holds-of-a-minute.md#what-is-left).

**Test.** `SwampedDiskTest.aBacklogOfOverAMinuteStillGoesInTurns`, for 20 to 200 MB/s, 62 to 100 s of work and crowds of up to 25 s. With the first fix, 34 of its 75 cases fail, and so does `aBacklogThatIsReadInRunsStaysHeldBesideALastingCrowd`.

**What is left.** If the server's own streams have had most of a slow disk for over 40 s of the minute, and it has not been measured for long, nothing tells it from a fast one that has collapsed. `aBacklogStillGoesInTurnsAtADiskThatHasAlwaysBeenCrowded` is an expected failure.
