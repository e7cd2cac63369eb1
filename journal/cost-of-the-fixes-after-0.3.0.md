# What the fixes after 0.3.0 cost

Release 0.3.0 is commit f8a86fc8. It and a later commit ran in turn, three times each with no warm-up, and every run is listed in order. The virtual machine had 32 vCPUs
of an AMD EPYC, 128 GiB and OpenJDK 17.0.15. It ran nothing else, but its host had other tenants. Each commit was built with:

    ./mvnw -q -B -T1C -Dquick -DskipTests package

## Leases and small blocks

    timeout 65 ./foreflow bench storm --reducers-per-s 480 --repeat 5 --out out/storm
    ./foreflow simulate scenarios/lab-small-blocks.yaml --policy foreflow

[The benchmark's page](../docs/lab/storm-benchmark.md) defines the terms. The limit of 65 s was too tight: it cut off the first storm run of f8a86fc8, which left no report.

| | f8a86fc8 | 2cc118c1 |
|---|---|---|
| A reducer is placed, p50 in ms | cut off, 15.1, 14.0 | 14.9, 13.8, 16.6 |
| The same, p99 | cut off, 446, 80 | 450, 96, **1,137** |
| Its large blocks are acknowledged, p50 in ms | cut off, 21.6, 22.2 | 20.6, 21.0, 25.7 |
| The same, p99 | cut off, 209, 140 | 244, 174, **909** |
| A storm's fetch is placed and acknowledged, p50 in ms | cut off, 42.7, 41.6 | 43.2, 41.0, **54.2** |
| The same, p99 | cut off, 660, 343 | 228, 351, **914** |
| Lapses | at least 302, 2,531, 95 | 2,912, 125, **4,294** |
| The load generator's lag, p99 in ms | cut off, 95, 34 | 113, 44, 345 |
| The leader's busy cores | cut off, 2.34, 2.38 | 2.30, 2.27, 2.47 |
| The simulated night's makespan in s | 24.2, 24.2, 24.2 | 24.2, 24.2, 24.2 |
| The vCPUs waited for the host, in s over both commands | 2.9, 0.9, 2.0 | 4.9, 0.9, 57.0 |

The storms' p50s are level, except in the last run of 2cc118c1. That run was the worst in every figure of the storm, and its vCPUs waited 57 s for the host, which may explain it.
Lapses and the reducers' tails were higher at 2cc118c1. But lapses vary over twentyfold at either commit, and follow the load generator's lag, so these runs
neither show nor rule out a cost in the tail. No finished run had a refusal, an election or a failed check.

The simulated night delivered 62.3 GB in every run. A simulation reads no byte, so it does not show that answers are right.

## Not measured

- The way of a fetch through the hook.
- The night with tables, and simulated nights of 240 hosts or more.
- Real Spark, MapReduce or Tez jobs, the demo included.
- Fetches that wait for a real disk, kernel routers, and separate machines.
- Failovers, joining, and storms on 10,000 hosts.
