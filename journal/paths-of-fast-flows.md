# Choosing a fast flow's path when it starts

Figures are simulated makespans in seconds, as means of three seeds, unless they say otherwise.

## The problem

The planner dealt out spines by weight when a transfer was announced, often long before it ran. On a healthy fabric that was
worth almost nothing over hashing. We wrote six nights on which it should matter, with flash disks, NICs of 25 to 100 Gbit/s,
blocks of 0.3 to 2 GB and skewed sizes (`experiments/live-paths/nights.py`). We tried designs on three, and kept three for judging.
`tune-c` has two weak links.

To learn how much there was to win, we gave each rack one uplink of the same total rate. No choice of paths should beat that.

| Design, at commit 3a3d77f5 | `tune-a` | `tune-b` | `tune-c` | Moves of running flows, `tune-b` |
|---|---|---|---|---|
| The standing plan alone (`assignments=false`) | 160.5 | 63.8 | 96.4 | 0 |
| Dealt by weight, as before | 159.0 | 62.8 | 76.4 | 397 |
| Fewest live bytes, when announced | 159.1 | 62.3 | 78.8 | 427 |
| One spine for each receiving host | 158.4 | 63.0 | 76.3 | 502 |
| **Fewest started flows, when it starts (kept)** | 147.2 | 59.9 | 76.5 | 4,561 |
| That, and again whenever a flow nearby ends | 144.0 | 58.7 | 76.6 | 13,963 |
| When it starts, ignoring unseen traffic | 143.9 | 58.9 | 76.2 | 4,207 |
| Both of those | 141.2 | 59.6 | 76.0 | 11,256 |
| Both, and lower classes count for 0.3 | 141.3 | 58.2 | 76.0 | 34,216 |
| One wide uplink | 134.4 | 57.4 | | |

No choice made at the announcement helps, because nobody knows then which transfers will run together. Choosing again at every
ending gains 2% more for two to three times the moves, each of which costs real TCP some resent bytes, so we left it out.

Ignoring unseen traffic is not safe, but its row shows a fault that remains. The planner credits a transfer's bytes to a link only when the
transfer ends. With blocks of a gigabyte the difference from the counters looks like foreign traffic, and the weights of a healthy
fabric wander. That costs about 2% on these nights.

## What was built

A host names the transfers that it has just released, in an observation, which is not replicated. `FastFlows` then picks the spine whose
two links have the fewest started transfers for their capacity. It runs on the planner's thread and looks at each spine once.
`Planner.choose` is unchanged, so a storm is placed as before. The mark "started" is a spare bit in the ledger's row, so the counts
stay right through endings, other moves and an agent's restart, with no second book. The built version gives 144.9, 59.1 and 75.9.

Only transfers that could fill a third of an uplink for 50 ms are named. With the default 40 hosts a rack none can, so `sim-240` and
Harrow's night send no more messages than before.

- We first named only transfers from disks that were known not to seek. That lost most of the gain (156.4 on `tune-a`), since a disk
  is taken to seek until it shows otherwise. A disk's measured rate now limits the estimate instead.
- Sparing started transfers when the weights change made no difference (144.3, 59.3 and 76.1). Nor did 20 ms in place of 50.
- A controller that answers in 40 ms instead of 10 costs about 1%. A tolerance 50 times finer in the simulator leaves the gain as it is.
- At first hosts named their starts under `assignments=false` too. That disturbed the planner's ledger, and flattered the comparison by up to 2%.

## On nights that we had not tuned on

Seeds 4 to 6. "Chosen at the start" is from just before the bar rose from a quarter of an uplink to a third.

| Night | Standing plan alone | Dealt by weight | Chosen at the start | Sooner than the standing plan |
|---|---|---|---|---|
| `fast-25g` | 168.9 | 167.4 | 158.4 | 6% |
| `fast-100g` | 53.7 | 54.4 | 51.1 | 5% |
| `fast-40g-weak` | 65.3 | 56.5 | 56.3 | 14% |

On seeds 1 to 3, at commit 7c98e6c3, the same comparison gives 7%, 8% and 21%. On weak links part of the gap is not about paths:
`assignments=false` also stops reading ahead for critical reducers, and `read_ahead=false` alone takes seed 1 of `sim-240-degraded` from 308 to 345 s,
where `assignments=false` takes it to 382 s.

We wanted 10% on each. The healthy nights miss it, and on the weak one the earlier code had the gain already. Even one wide uplink
gained only 16% on `tune-a` and 10% on `tune-b`, so little more can come from paths alone.

We ran seed 1 of the 47 scenarios whose racks are small enough to be affected, before and after. The five `routers-*` nights without dead links
end 11 to 19% sooner, and `fresh-night` 7%. We had looked at two of those five while tuning. Only `small-rule-table` lost 1%. Over five seeds it loses 0.9%, and some on each. We did not find
out why. `lab-night` loses 0.4% over 16 seeds, which is within its noise.

[An earlier trial](steering-real-tcp.md#why-the-night-stays-far-from-the-bound) gained 4% on `routers-healthy` with perfect knowledge of the
flows that were sending, where this gains 17%. We infer that the difference is what is counted. A released block counts here while it still waits its
turn on a shared connection, so a connection with a long queue is given a link to itself. We did not test that.

## On real TCP

`foreflow run scenarios/routers-healthy.yaml --fabric kernel`, seeds 11 to 15, one run each. The machine's 32 cores had a load of 70 to 230.

| | Makespans | Median |
|---|---|---|
| Dealt by weight | 23.7, 25.7, 31.4, 26.7, 30.8 | 26.7 |
| Chosen at the start | 24.0, 27.4, 23.7, 25.7, 25.8 | 25.7 |
| The same, and a busy connection may move at any time | 28.3, 19.7, 20.4, 24.1, 23.3 | 23.3 |

A sixth run of the first row took 29.7 s, and one of the last 25.1 s. The simulator's 17% does not show in the second row, whose gain is within the noise. The likely cause is that a socket with packets in flight keeps
its mark for 2 s, which the simulator does not model, so that most choices are never applied. We kept the 2 s, because it guards against the
cost of reordering under BBR, which this fabric cannot measure. Shortening it is the next thing to try, on a quiet machine.
