# Forecasting the night's end

[The first forecast](foresight.md#the-forecast) stayed within 10% from half way on 7 of 15 new nights, and was up to 43% early.
"Within 10%" below always means the worst error from half way to the end, as a share of the makespan. We tuned on 48 warehouse
nights (100 to 111 and 300 to 335), on which that forecast managed 28.

## Why it missed

We wrote out the forecaster's whole state every few seconds, and laid its worst moment on each night beside the chain of jobs that
really ended last.

| Cause | Direction | Cure |
|---|---|---|
| A renamed job was overdue, so it was absent. Its successor was then overdue at once, and so on down the pipeline | Early, by up to 43% | An unknown run that starts at that moment stands in. A job that an overdue successor waits for is late, not absent |
| A hot reducer was timed at four disks' rate, but reading ahead gave it twice that | Late, by 10 to 22% | See below |
| A job that had run on one night of three was not expected, and nor were the two that had replaced it | Early | Each is drawn with its own chance |
| Two long chains were both urgent on a full cluster, and took two to four times their best | Early, by 10 to 17% | Contention grows with how full the rest of the night is, and with the job's usual delay |
| A job on the chain did not run that night | Late, by up to 22% | None. It cannot be known |

**The hot reducer.** Timing it at its link's rate cured the warehouse nights and spoilt Harrow's, by 10 to 15%. There its blocks are as
large as the agents' memory, and it gets five disks' worth. Neither rate is right, so the planner now gives both, and the job's own
history chooses between them.

## Designs

These were replayed from the same recorded states, which already had the stand-ins.

| Design | Within 10% | Root mean square of the worst error |
|---|---|---|
| The longest chain at best rates | 65% | |
| Drawn lengths, no contention | 69% | |
| The same with the planner's own bound (backlog plus tails) as a floor, and some contention | 50% | |
| Contention from the cluster's fullness | 81% | 7.9% |
| Contention from the job's usual delay only | 79% | 7.5% |
| Contention from the backlog ahead of a running shuffle as well | 85% | 7.6% |
| **Fullness and usual delay, with 0.9 of the learnt time on an idle cluster** | 85% | 7.0% |

Drawing lengths does little for the median by itself. It is worth having for the range, which no longer needs fitted factors for
each end, and for jobs that run only on some nights. The optimum is flat: 24 settings around the last row gave 7.0 to 8.6%. One
setting reached 94% within 10% with a worse mean error, and we took that for luck.

The draws alone held the real end only 60% of the time, where they should nine times in ten, since they know nothing of new jobs.
A factor on the whole remainder, with a deviation of 12%, brought that to 91%.

**Harrow then showed a flaw**: 13% late at half way. Each job drew its contention separately, and the night took the worst of 380 draws. In truth
a job that slips becomes urgent and catches up. One draw for all jobs of a playing gave 9%
there and changed nothing on the warehouse nights (90% within 10%, under [the new order](slots.md)).

## Real Spark

An [outside check](a-third-audit.md) found forecasts 3 to 12 s early on nights of 50 s, and a bystander learnt as the only predecessor.

- **The lag was learnt from the bystander.** It was twice the lower quartile of the shortest gaps, and a bystander that ends 2 s before
  a start made that 3 or 4 s, less than the real gap. The true predecessor then did not count as having "just ended". It is now three times the
  median, each job has its own gap, and from the third night the steadier gap wins. A job that ends within a second of the true
  predecessor on every night is still kept beside it, and costs nothing.
- **Real reducers compute as they fetch**, so a shuffle takes far longer than its busiest disk needs, on an empty cluster too. Simulated ones do not,
  and we had fitted on those. `Crowding` splits a shuffle's excess by how many others ran beside it, and counts the rest as compute.
- **A new leader has not seen a running job's shuffles**, and took them all to lie ahead. It now goes by the job's age.

## When to distrust history

The old test called a run faithful unless it overtook a predecessor that had started, and trusted history while half were. A rewired night
with half its names kept sits just on that line, and one such night ended 7% later. Comparing the first shuffle's size separates them well:
on three nights, 86 to 98% of runs were faithful after the first seconds, and 5 to 25% once rewired. The line is now at 60%. As many unknown runs as an earlier
night had are not counted, or a cluster with many ad hoc queries would never trust its history.

## Nights that nothing was tuned on

At b07fd215 it stayed within 10% on 26 of 30 warehouse nights, and on two of Harrow's three. It was within 5% on only 12 of the 30. Its range held 95% of
the time, so it is a little wide. On real Spark its errors now fall on both sides. In each of two runs on a loaded machine, one night took far longer than
those before it, and was forecast 14 or 15 s early, outside the range.
