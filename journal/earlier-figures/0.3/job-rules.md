# Priorities, deadlines and tenants

These nights show what a [job rule](../../../docs/nights.md#priorities-deadlines-and-tenants) does for one job, `big`, which is the largest
and so usually ends last. They are simulated on four hosts with two disks each. The
scenarios and rules are those in `JobRulesTest`, each run with seeds 1 to 6 at commit ad1ca740:

    ./foreflow simulate night.yaml --policy foreflow --job-rules rules.yaml --seed 1

| What runs beside `big` (16 GB) | Rule | When `big` ends, in seconds, for each seed |
|---|---|---|
| Nothing | | 20, 19, 18, 20, 19, 19 |
| Eight jobs of 14 GB | None | 131, 125, 126, 121, 125, 113 |
| | `big` has a priority, or a deadline of 30 s | 21, 21, 20, 23, 21, 21 |
| | `big` has a deadline of 100 s | 47, 53, 54, 51, 53, 52 |
| Sixty jobs of 2.5 GB at once | None | 159, 161, 158, 163, 161, 159 |
| | They are another tenant, with the top priority | 37, 35, 37, 38, 35, 35 |
| The same jobs, one every 2 s | None | 158, 161, 157, 161, 160, 159 |
| | They are another tenant, with the top priority | 33, 33, 32, 35, 32, 32 |
| | They are another tenant, each with a deadline of 1 s | 51, 50, 50, 52, 50, 51 |

No rule changed the end of those nights by more than about 2 s.

Rules also decide whose small blocks are read ahead. With blocks of 400 kB on two hosts, a job that ends at 6 s alone ended at
35 s beside eight others, and at 7 s with a priority. The night then ended under 1% later.

Rules count for less when a disk has 55 s of work queued, because the agent then serves the oldest fetch first.
