# Priorities, deadlines and tenants

Simulated, with the production planner and schedulers, on four hosts with two disks each. The job `big` is the largest, so
with no rule it usually ends last. The nights are those of `JobRulesTest`, each run as

    ./foreflow simulate night.yaml --policy foreflow --job-rules rules.yaml --seed 1    # to 6

| Beside `big` (16 GB) | Rule | `big` ends at, seconds, by seed |
|---|---|---|
| Nothing | | 20, 19, 18, 20, 19, 19 |
| Eight jobs of 14 GB | None | 131, 125, 126, 76, 111, 21 |
| | `big` has a priority, or a deadline of 30 s | 22, 20, 19, 21, 20, 22 |
| | `big` has a deadline of 100 s | 42, 51, 52, 53, 53, 21 |
| Sixty jobs of 2.5 GB at once | None | 156, 158, 154, 161, 157, 157 |
| | They are another tenant, with the top priority | 30, 33, 50, 32, 32, 29 |
| The same, one every 2 s | None | 155, 155, 149, 157, 150, 155 |
| | They are another tenant, with the top priority | 27, 25, 27, 26, 26, 25 |
| | They are another tenant, each with a deadline of 1 s | 52, 53, 49, 53, 53, 53 |

Rules count for less when disks' queues are near 46 s, because the gate then serves the oldest fetch first. With blocks of
125 to 190 MB, a priority job that takes 32 s alone ended at 62 s, against 107 s with no rule.

With blocks of 400 kB, a job that takes 15 s alone ended at 27 to 28 s with a priority, against 89 to 96 s without (two
seeds). The night then ended 3 to 8% later.
