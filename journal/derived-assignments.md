# Advice that is said once, and assignments that follow from the plan

## The problem

The planner told each holder of each reducer, sent each host its own copy of each plan, and answered every announcement. With a real night's reducers [an answer took 6 to 7 s](true-storm-benchmark.md).
Rank and class already followed from the plan, so only a transfer's spine was worth a message.

## News for a host that holds nothing yet

Hadoop's reducers start before the last maps end. The planner used to send a new holder all that its shuffle had ever had, which after a failover is every host and every reducer. Saying them again in the feed would make all hosts read
them again. So each agent keeps the last 65,536 reducers of shuffles that it does not hold. An agent that has just started misses those before the feed's snapshot, and learns of them by their requests.

## The path

These are the seeds, of 100, in which `SteadyLoadTest`'s 100 transfers still move or a weight still changes after two minutes.

| Design | A link at 0.1 to 0.3 | At 0.3 to 0.6 | At 0.6 to 0.8 | Healthy |
|---|---|---|---|---|
| The leader deals by bytes, as before | 1 | 5 | 4 | 0 |
| A weighted rendezvous hash | 11 of the test's 146 runs failed, so it was not given more seeds | | | |
| That, with draws rotated so that spines win in turn | 10 | 8 | 10 | 1 |
| Dealt in turn, thinned by the golden ratio, the rest hashed | 5 | 6 | 3 | 0 |
| That, and no trial for 20 s after a link was full | 5 | 6 | 1 | Not run |
| **That, and one mild dip of a full link is ignored** | 0 | 3 | 1 | 0 |

I had expected the plain hash to do, since it did in simulated makespans. But a weak link with five transfers has two or nine by chance, so it is full one moment and half idle the next, and its estimate wanders.
The last two rows mend faults that the old dealing had mostly hidden. The rule for dips took three tries, each judged on these same seeds.

### Fast transfers

The leader's choice now stands whatever the weights do. It is made again when the link dies, when a dead link returns, or when a link falls to under half of the rate of its last fault.
Four large transfers beside a weak link moved in 42 of 100 seeds, and now in none. The one that tries the link stays on it, so that fabric carries 0.3% less.

## Makespans

Simulated seconds, as means of three seeds, of 30ce6a3e and of this change before the last two rows above. Both ran the scheduler that still had rate caps in the simulator, and only the old one used them.

| Night | Before | After | | Night | Before | After |
|---|---|---|---|---|---|---|
| `sim-240` | 439 | 440 | | `lab-night` | 86.7 | 88.6 |
| `sim-240-degraded` | 308 | 308 | | `lab-degraded` | 70.5 | 72.8 |
| `sim-240-1gbit` | 357 | 357 | | `lab-faults` | 87.5 | 89.2 |
| `fast-25g` | 159 | 162 | | `lab-small-blocks` | 23.3 | 23.3 |
| `fast-100g` | 52.6 | 52.0 | | `shifting-load` | 197 | 196 |
| `fast-40g-weak` | 55.1 | 53.8 | | `small-rule-table` | 275 | **309** |

With those two rows, `waves-c` went from 376 to 387 s and `early-reducers` from 232 to 233. Five seeds tell the causes apart:

| | `small-rule-table` | `lab-degraded` | `lab-night` |
|---|---|---|---|
| Before | 279 | 71.2 | 88.3 |
| Before, without rate caps | 304 | 73.5 | 89.5 |
| After | 319 | 72.5 | 88.4 |
| After, with completions reported at once | 314 | 71.0 | 86.9 |
| After, with shrinking demand reported at once | 313 | 71.5 | 89.0 |

So rate caps did earn 9% on one night, where [six others](earlier-figures/0.3/parts.md) had shown at most 3%. They went all the same: a hook cannot cap a connection, so that gain was never a real host's.
Reporting once a second costs up to 2%.

## Letting news gather

The pacer had batched news by accident. Makespan / mean job, as means of three seeds, with the scheduler that real hosts run:

| Night | At once | Gangs' members gather for 50 ms |
|---|---|---|
| `sim-240-small-blocks` | 28.3 / 13.9 | 22.8 / 8.2 |
| `lab-small-blocks` | 23.8 / 15.1 | 24.1 / 15.3 |
| `small-blocks-mixed` | 34.9 / 16.2 | 35.8 / 16.9 |
| `mixed-night` | 35.5 / 8.6 | 34.9 / 8.5 |
| `tiny-jobs` | 29.0 / 5.6 | 29.1 / 5.6 |

Only reading ahead waits. Transfers are announced at once, and a request is never held for it.

## The cost of a round

[`Rounds.java`](../experiments/derived-assignments) has 100 shuffles, each on 70% of the hosts, and four running reducers a host. These are medians of 41 rounds in milliseconds of processor time, from one run each on an overloaded machine.

| Hosts, disks each | Round: hash maps, flat columns | View for the live page | Plan |
|---|---|---|---|
| 2,400, 4 | 71, 14 | 27, 4 | 15 kB |
| 10,000, 4 | 225, 64 | 87, 19 | 72 kB |
| 10,000, 12 | 917, 77 | 384, 25 | 59 kB |

The second row reads 67 MB of columns, which should take about 10 ms. Most of what is left is ten passes over 40,000 reducers that are objects. A plan of that size is made once in 2 s, so this is 3% of a core, and I stopped there.
A row of a plan takes under 4 bytes, where it took 14: a lifted reducer is its partition and two bytes, under its shuffle's key.
