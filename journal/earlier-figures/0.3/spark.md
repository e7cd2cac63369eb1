# Real Spark in the lab

These runs use Spark 4.3.0 on one AMD EPYC with 32 vCPUs and 128 GB. [Spark on separate machines](real-kernel.md) is measured
elsewhere, and so is [Spark under faults](../../../docs/performance/faults.md). All are of commit 94778937 or before, whose lab had proxies in place of hooks.

## The demo

    ./foreflow demo

This is one run on eight emulated hosts, while little else ran on the machine. Every answer was right, no fetch failed, and
`emulation_valid` was true. `stock` is Spark alone, and `local` adds a first-come queue at each disk. Times are in seconds.

| Job | `stock` | `local` | `foreflow` |
|---|---|---|---|
| A sort | 42.9 | 10.9 | 10.8 |
| A skewed join, beside it | 44.2 | 10.8 | 7.7 |
| A grouping, beside it | 16.2 | 5.3 | 5.0 |
| A job of 60 kB blocks, afterwards | 13.2 | 11.7 | 1.5 |
| **All four** | **57.5** | **22.6** | **12.3** |

Foreflow is 4.7 times as fast as `stock`, and 1.8 times as fast as `local`. The time of `stock` varies most from run to run, by a third.

All of the gain over `local` comes from reading the last job's small blocks ahead, which a plain read-ahead would partly achieve too.
The first three jobs keep the disks busy under either policy, so their order can only help the smaller ones. Spark read 13% of the
bytes from local files, which bypass the emulated disks. The whole command took 134 s after the build.

The hook has run the demo only on an overloaded machine, where the command warned that its switches waited for cores. In two runs there, `stock` took 44.1 and 44.6 s, `local` 44.0 and 30.9, and `foreflow` 29.6 and 26.3.

## Prediction

    SCALE=8 lab/yarn-prediction.sh 600 2400 2400:24

The script is in commit 94778937. It runs a SQL query of a join, a window and a sort on YARN, with agents deployed as on a real cluster. Each of six hosts is a
network namespace with two cores for Spark. The **share** is the part of large fetches' bytes whose exact range and both ends were
announced before the request came. The **precision** is the part of announced bytes that were then fetched as announced.

| The join's larger side, before scaling | Share | Precision |
|---|---|---|
| 600 MB, which is one wave of tasks | 18-28% | 94-100% |
| 2,400 MB, which is about four waves | 60-71% | 77-97% |
| 2,400 MB in 24 partitions, too large to coalesce | 79-83% | 100% |

These are three runs each, on a 32-core machine that other work overloaded. Six more runs of one wave, of 400 to 700 MB, gave shares
of 28 to 68% and precisions of 61 to 100%. In one wave most misses are a partition or two off. In many waves most are hints that
came too late.

## TPC-H

    ./foreflow demo scenarios/spark-tpch.yaml --policy stock,foreflow --repeat 2

This runs the 22 queries one at a time, at scale factor 0.1, on the demo's cluster. It is no audited TPC-H result. Each time is the mean of
two runs, in seconds, on a machine that other work shared. Every answer was the same as without Foreflow.

| Queries | `stock` | `foreflow` |
|---|---|---|
| All 22 | 48.2 | 28.7 |
| Query 10, which gains most | 4.59 | 1.54 |

### Short queries

    ./foreflow demo scenarios/spark-tpch-short.yaml --policy stock,foreflow --repeat 2

This runs the ten queries that shuffle least, three times each. The command ran three times on an otherwise idle machine of 32 vCPUs, so each
query's time is a mean of 18, in seconds. Single times differ by a tenth or more.

| | First | 1 | 2 | 6 | 8 | 11 | 12 | 14 | 15 | 19 | 20 | Whole run |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `stock` | 2.45 | 1.02 | 1.26 | 0.28 | 1.83 | 1.31 | 0.93 | 0.52 | 1.41 | 0.54 | 0.99 | 32.7 |
| `foreflow` | 2.61 | 0.98 | 1.22 | 0.25 | 1.71 | 1.12 | 0.83 | 0.44 | 0.98 | 0.52 | 1.00 | 29.8 |

The first query runs once a round, and meets newly started agents. Where Spark already keeps every core busy, Foreflow's own processor time
[can slow a cached job](real-kernel.md#where-it-gains-little-or-loses).

## The adapter on a large host

    ./mvnw test -pl agent/frameworks -am -Dtest=LargeHostTest -Dexcluded=none

With 100,000 outputs of 10,000 partitions, on an overloaded machine, the adapter found them all in 21 s and held 106 MB. It labelled
66,000 fetches a second for the first reducer, and 158,000 for the second. Sockets are not included: [the data path](datapath.md) measures the whole agent.
