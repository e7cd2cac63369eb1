# Paths from a ledger, and rules for aggregates

Cells are makespan / mean job time in seconds, in the simulator.

## The problem

A transfer is placed when its reducer starts, and may run minutes later. Counters are a second old. A leaf holds 4,000
rules, and Harrow's night has millions of live transfers.

## Choosing a spine

We first meant to give each transfer the spine with the fewest outstanding bytes. On paper that fails: the ledger holds
minutes of work at many priorities, so a small drift would send all of an urgent job down one spine. Each rack pair's
bytes are instead dealt out by weight, so any run of them is spread.

The weights start in proportion to capacity, and are then scaled to level the links. The first version levelled every
rack's links alike, and a test caught it giving a quarter-speed link 13% of a pair's bytes instead of 8%, to even out a
rack that was nearly idle. Now only links near the busiest push back.

## Estimating, not reacting

The counters are used only for capacity and for traffic that the ledger cannot account for. To subtract its own traffic
the planner must know how old the counters are, or a link that it has just relieved seems to gain unseen traffic, and it
flees further. So counters carry their age, and the planner keeps 13 s of its ledger's totals.

The rival in `experiments/reactive-paths` weights links by their last queues. On `lab-degraded` it ends the night about
30% later and moves 50 to 140 times as many running transfers ([the table](earlier-figures/makespan.md#old-counters)).
We expected it to be fine with fresh counters and to worsen with age. It is about as bad at 0.1 s as at 5 s. Age sets only how fast
the load swings, and the swing is as deep, because the policy treats its own last move as news.

A host that rehashes its own slow fetches is a much better rival than we thought. `local-adaptive` gets within 7% of the
planner's makespan on `lab-degraded`, with no controller, at 18 times the moves.

## Aggregate rules against exact rules

Seed 1, from `experiments/exact-rules`. The emulated switch takes any number of installs a second, which favours exact
rules.

| Rules | `sim-240-degraded` (table of 4,000) | `small-rule-table` (14) | `sim-storm` (4,000) |
|---|---|---|---|
| **For aggregates (kept)** | 307 / 46; 20 rules, 2,400 moves | 212 / 40; no overflow | 96 / 59; 236 rules, 3,800 moves |
| For each running transfer | 307 / 46; 996 rules, 135,000 moves | 392 / 97; 58,000 installs refused | 96 / 59; 157 rules, 220,000 moves |
| For each announced transfer | 652 / 93 | 538 / 117 | 97 / 59 |

Rules for announced transfers fill the table with transfers that will not run for minutes, and lose most of the gain.
Rules for running transfers fit a table of 4,000, which we had not expected: the disk gate keeps so few running. They are
then exactly as good, but need an install and a removal for every fetch, put the controller in each fetch's first
milliseconds, and move a third to a half of all fetches just after they start. Aggregates need none of that, and the agent's label
already gives each transfer a path of its own.
