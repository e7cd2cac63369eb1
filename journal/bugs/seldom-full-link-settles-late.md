# Beside a weak link that is seldom full, paths settle late

**Found by** the model that [derived assignments from the plan](../derived-assignments.md). It is mended in part.

**How it shows.** Under a steady load of 100 transfers, a weight changes or a path moves between the second and the sixth minute in 25 of 900 simulated runs. At most 13 moves were made.
The rules were tuned on 300 of those runs, of which 4 fail. Of the other 600, 21 do.

**Cause.** A link shows its capacity only while it is full. In one run it is first full after 132 s, and no rule could act sooner. In others, each rare full moment refines the estimate.
And some links went to and fro: bearing an even share with no queue was taken for a repair, though the link carried no more than when it was full.

**Fix.** Such a load no longer raises the estimate, unless the link had been full for 20 s on end. Without that exception, `PathsTest`'s repair went unseen. That mends most of the last kind, and neither of the others.

| Before, and after | Runs that still change | Their moves | Runs in which the weak link regains its whole weight |
|---|---|---|---|
| Those 900 | 25, 21 | 101, 63 | 6, 1 |
| 900 with other seeds | 29, 27 | 93, 81 | 5, 3 |

**Cost.** A repaired link that was full only briefly, and whose even share is just under its old capacity, stays listed as weak until the load changes.

**What else was tried.** None was kept. The last three had the fix without its exception, and the last two would delay the answer to a real fault or repair.

| Rule | Runs of 900 |
|---|---|
| Before the fix | 25 |
| Believe each full window at once | 36 |
| Believe the second of two that agree | 29 |
| That, and try no link for 120 s after it was full | 25 |
| The fix, and believe each full window at once | 32 |
| The fix, and believe only the third dip in a row | 18 |
| The fix, and try a link only once another has been full twice in a row | 19 |

**Test.** `SteadyLoadTest.aWeakLinkThatIsSeldomFullIsNotTakenForRepaired`, and `aWeakLinkThatIsSeldomFullSettlesAsSoon`, which is expected to fail.
