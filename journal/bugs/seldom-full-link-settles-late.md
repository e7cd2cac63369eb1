# Beside a weak link that is seldom full, paths settle late

**Found by** the model that [derived assignments from the plan](../derived-assignments.md). It is open.

**How it shows.** Under a steady load of 100 transfers, a weight changes or a path moves between the second and the sixth minute in 25 of 900 simulated runs. At most 13 moves were made.
The rules were tuned on 300 of those runs, of which 4 fail. Of the other 600, 21 do.

**Cause.** A link shows its capacity only while it is full. In one run it is first full after 132 s, and no rule could act sooner. In others, each rare full moment refines the estimate.

**What was tried.** Nothing was kept.

| Rule | Runs of 900 |
|---|---|
| As it is | 25 |
| Believe each full window at once | 36 |
| Believe the second of two that agree | 29 |
| That, and try no link for 120 s after it was full | 25 |

**Test.** `SteadyLoadTest.aWeakLinkThatIsSeldomFullSettlesAsSoon`, which is expected to fail.
