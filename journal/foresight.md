# Learning from earlier nights

## The problem

Smallest first gives the best mean job time, but a night ends when its longest chain of dependent jobs ends, and a chain's
head is often large. [Ordering](ordering.md) concluded that knowing the graph would be worth most, and that it cannot be seen
from outside. It can be learnt, because the night recurs.

The order and the forecast below were the first ones. [Slots](slots.md) and [the forecast](forecast.md) tell what replaced parts of them.

## What the prototype had measured

At 2cd9e61's planner, before connections were shared in the simulator. Makespan / mean job in seconds, as geometric means.

| | 16 warehouse nights | 16 random nights | Harrow, two seeds |
|---|---|---|---|
| `local` | 872 / 83 | 445 / 127 | |
| No history | 748 / 55 | 428 / 79 | 3,699 and 3,853 |
| Told the graph and the sizes | 659 / 62 | 401 / 84 | 3,534 and 3,491 |
| Sizes off by 20%, graph inferred from one night | 698 / 63 | 405 / 86 | |
| The same, from three nights | 668 / 60 | 400 / 85 | |
| A bound that allows for release times | 584 | 370 | 3,029 and 2,717 |

Its failures: pure critical-path order gained no more and nearly doubled job times. With no history its order was 4.6% worse
than smallest first, so ours falls back. Without the limit on holds it waited 142 s. It was given each job's `lead`, `alone`
and `trail` from the scenario, where the product has to measure them. It had some fifty knobs, among them a model of hosts'
slot queues and a bit that let critical fetches pass overdue ones. We built neither.

## What to store

| Option | Against it |
|---|---|
| A profile and a list of successors for each job, updated as jobs end | Every change to the inference needs a migration. The morning report and a failover in mid-night need tonight's runs as well, so there are two stores |
| A file beside each controller | Replicas disagree, and a new one knows nothing |
| **The raw runs of eight nights, in the replicated log** | The graph must be worked out again after a restart, which followers do in advance |

Everything else is a pure function of that log. It rides in a new field of entries and snapshots, which older replicas skip, so the
format stays 1. Forgetting had to become a record too: a plain deletion would be undone 2 s later, since the resource manager
still lists the runs.

## Identity

Masking every number was the first idea, and it is wrong: `shard-1` and `shard-2`, or a scenario's `job12` and `job13`, become
one job whose occurrences are matched by the order in which they start. Masking none loses `load 1042`. So dates, UUIDs and
marked run numbers are always masked, and other numbers only if that merges no two names of one night.

## The order

Twelve warehouse nights (`experiments/foresight`, numbers 100 to 111), at 7f61176. Each is the fourth night after three with
other placements, sizes that drift by 10 to 20%, and a tenth of the jobs new or missing. With no history they take 731 s, and
the mean job 54.9 s.

| | Makespan | Range | Mean job, s |
|---|---|---|---|
| **Weights and the critical lift** | **-7.4%** | -23 to +2% | 60.4 |
| Weights alone | -6.1% | -20 to 0% | 59.8 |
| The lift alone, on smallest first | -3.0% | -10 to -1% | 56.2 |
| Weights twice as gentle (scale 0.1) | -7.8% | -23 to 0% | 62.4 |
| A floor five times lower (0.002) | -6.7% | -23 to +2% | 62.6 |
| Critical from 80% of the night, not 90% | -6.7% | -23 to +7% | 60.7 |
| Critical however short the tail | -7.4% | -23 to +2% | 60.7 |
| Names dealt out afresh, and half changed | 0.0% | -2 to +4% | 55.4 |

The optimum is flat, so we kept the prototype's constants and dropped its condition on the tail, which earned nothing. The
mean job pays 10% for the night's 7%.

## The forecast

The worst error from half way to the end, on the same nights.

| Estimate | Nights within 10% | Worst |
|---|---|---|
| Chains of each job's median duration, with agents' disk rates | 4 of 12 | +434% |
| The same, with no disk taken to be slower than the typical | 4 | +37% |
| Chains of the planner's own lengths (1.3 times alone) | 4 | +27% |
| The lesser of the two for each job | 8 | +14% |
| 0.72 of that and 0.2 of the medians | 10 | -12% |
| **Shuffles at their best rate, moved a fifth of the way to the medians** | 10 | +24% at half way, on one night |

- We first blamed the spikes on the graph. They were one disk's reading, which for a few seconds can be a tenth of its rate,
  and the longest backlog follows the worst disk. A disk that is really sick now makes the forecast too early.
- Median durations are biased late. A job with slack is served last, so its history says 735 s where it needs 279, and tonight it
  is hurried as soon as it matters.
- The fitted weights in the fifth row sum to 0.92, which would forecast a night of pure compute 8% early, on the side that
  hurts. The last row gets the same shrinkage from the shuffles alone.
- A median over the last five forecasts changed little once the spikes were gone, so there is no smoothing.

## On real processes

Four hosts, a large job with a 20 s successor beside three smaller ones, the leader killed at 30 s of each night, at 0d51d86:
61.6 s on the first night, then 47.3 and 49.5 s. These are single runs on a busy machine.

## Learning must not hold the planner's lock

At dd908664 the routine was worked out under the lock that each plan takes, and every forecast matched each rule against every
run under it too. We timed 10,000 jobs in chains of ten, on five nights and half of a sixth, with one thread asking for forecasts
and another for outlooks. The JVM was cold, and the machine had four to five times more work than cores, so these are single, slow runs.

| Design | Longest outlook, no rules | With 20 rules whose names have a `#` |
|---|---|---|
| Everything under one lock | 6.5 s | 14.4 s, and over 5 s for each later forecast |
| `Learner` has its own lock, rules are matched outside, and a name is masked only if its ends fit the pattern | 0.88 s | 0.66 s |
| **The same, and no names are masked while there is no routine** | 0.39 s | 0.23 s |

Learning itself still takes 4 to 7 s there. Meanwhile the planner uses the last routine, or none after a start. The simulator
learns at once, so that its results do not depend on threads.

## Nights that nothing was tuned on

At 88db6e7, on nights 300 to 314, the order held: 7.4% sooner, as on the tuning set. The forecast did not. It stayed within 10%
on 7 nights of 15, against 10 of the 12 that it was fitted on, and the aim was four of five. Its large errors there are early, where
on the tuning set they were late, so moving towards the best rate was partly a fit to those twelve. We did not examine the worst
nights. One suspect is that an overdue job is taken to be absent together with every job that waits for it alone, which is wrong when a
renamed job has taken its place.

Harrow gained 3.3% where we aimed for 4%, but with one night of history and not three. We did not try hurrying the reducers that hold
a critical job's slots, which the prototype had.
