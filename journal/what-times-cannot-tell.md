# False predecessors, and jobs at odd hours

Dependencies and usual times are learnt from starts and ends alone. Two known issues came of that. Part of each was a fault of the inference.
The rest is two histories with the same runs, and there the tools now say so.

## A job that ends just before another on every night

A job that cron starts at 03:00 has a few seconds of jitter, so it did not count as starting by the clock. Its gap after any job that ended in the five minutes
before became the scheduler's typical lag, and that wide lag then made predecessors of more bystanders. The evidence was there: the start stands still
while the bystander's end moves.

We generated 20 sets of five nights, each with 40 lone jobs and 20 chains of three, whose heads start on a multiple of five minutes. That gives 800 true edges.
The scheduler starts a job 5 to 15 s after its predecessor, or polls on the full minute. Each cell is true edges found / false ones learnt.

| Scheduler, and how much lengths vary | 94778937 | No edge if the start is four times steadier than the gap | **The same, if the gap has exceeded 75 s** |
|---|---|---|---|
| At once, 10% | 800 / 196 | 800 / 0 | 800 / 0 |
| At once, 1% | 800 / 654 | 800 / 5 | 800 / 29 |
| At once, 0.2% | 800 / 573 | 798 / 156 | 800 / 279 |
| Polling, 10% | 800 / 221 | 797 / 0 | 800 / 0 |
| Polling, 1% | 799 / 1,101 | 630 / 142 | 800 / 332 |
| Polling, 0.2% | 798 / 1,536 | 481 / 1,019 | 798 / 1,020 |
| Simulated warehouse nights 500 to 503, three nights each | 227 / 10 | 225 / 10 | 226 / 10 |

The middle column was our first guess, and it loses true edges: a steady job under a polling scheduler starts its successor on the same minute every night.
A lost edge hides a chain from the order, and a false one links jobs that run in that order anyway, so we took the right column. The threshold was chosen on these
same sets. A scheduler that polls every five minutes can still lose the edges of very steady jobs. The simulated nights' makespans were not measured again.

Two jobs that end together on every night cannot be told apart at all. Preferring the one with the same user, or a similar name, would be a guess
shown as a finding. `jobs` marks both with `?`, and an `after` rule that names one now removes the other.

## What counts as proven

That left a job that ends within 75 s before a fixed start as a known predecessor, and the forecast believed every edge. With a backup 50 minutes late, its whole range lay
50 minutes after the end of a report that cron starts.

Dropping such edges loses up to two fifths of the true ones, as the middle column shows, and all of them after a first night. So they stay in the order, where a false one does little harm.
An edge is now proven only if the start has moved with the end by more than the scheduler's lag. For the others the night is played twice more, with each job waiting for the first and for the last
of its possible causes, and the range holds all three. Drawing a reading at random in one set of draws would have been cheaper, but a chain of five doubts would then be all by the clock
in too few draws to reach the range.

## The same odd hour twice

A job that ran early last night, not at its usual time, and is early again has either moved or been run by hand twice. The runs are the same.

| Option | Wrong for |
|---|---|
| It has moved (94778937) | Runs by hand: the forecast is hours early, with no warning |
| Wait for a third night | Every real move, for one more night |
| **Work out both nights, let the range hold both, and name the job** | The expected end, for one of the two |

For the expected end, a shift of up to a quarter of the period is a move, and a larger one is not until the third night. That is a judgement and was not
measured: schedules mostly move within the night, and people work by day.
