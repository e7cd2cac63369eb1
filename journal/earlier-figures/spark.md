# Real Spark

Spark 4.3.0 on eight emulated hosts, on 32 vCPUs of an AMD EPYC with 128 GB that ran nothing else, except where a row says
so. Times are seconds: the median, and the range. In every run all answers were right and all bytes verified.

## The demo

    ./foreflow demo

Three runs, with the policies in rotation. No fetch failed, and `emulation_valid` was true.

| | stock | local | foreflow | Against stock | Against local |
|---|---|---|---|---|---|
| **Makespan** | 44.9 (42.3-59.5) | 23.0 (23.0-23.1) | 13.4 (13.0-13.4) | 3.4x | 1.7x |
| Sort | 31.4 (29.1-44.9) | 11.1 (10.8-11.1) | 11.6 (11.5-11.9) | 2.7x | 0.96x |
| Skewed join, beside it | 30.2 (29.2-46.4) | 11.3 (11.2-11.4) | 9.4 (8.9-10.0) | 3.2x | 1.2x |
| Grouping, beside it | 14.6 (12.8-16.3) | 5.6 (4.9-5.7) | 3.8 (3.1-4.5) | 3.8x | 1.4x |
| Small blocks, afterwards | 13.1 (13.0-13.6) | 11.7 (11.7-11.8) | 1.5 (1.5-1.9) | 8.5x | 7.6x |

All of the makespan's gain over `local` is read-ahead for the small blocks. The first three jobs keep the disks busy under
either policy, so order can only help the smaller ones. A plain read-ahead gets most of that gain too: in one run of the
small-block job on a shared machine, `local` took 12.7 s, `local-readahead` 3.4 s and `foreflow` 2.8 s.

13% of the bytes bypassed the emulated disks. The whole command took 116 to 134 s after the build.

On two vCPUs that other work also used, the demo takes about seven minutes and its answers are right, but the processors set
the pace, and it says so. `foreflow` runs the most processes, and took 51 s there, against 59 s for `stock` and 39 s for
`local` in an earlier run. It keeps about eight vCPUs busy when it has them.

## Prediction

| Workload | Runs | Share | Beyond first requests | Precision | Sizes checked in a run | Wrong | Cancelled |
|---|---|---|---|---|---|---|---|
| The demo | 3 | 0.95-0.96 | 0.97-0.98 | 0.99-1.00 | 1,197 | 0 | 0-28 |
| TPC-H, with adaptive execution | 6 | 1.00 | 1.00 | 1.00 | 447 | 0 | 0 |
| A plain sort, in `SparkIT` (*) | 1 | 1.00 | 1.00 | 1.00 | 96 | 0 | 0 |
| `demo scenarios/spark-joins.yaml`, with split partitions (*) | 3 | 0.75-0.77 | 0.796-0.82 | 0.98-1.00 | 2,945 | 0 | 0-84 |
| Two other skewed joins, on five hosts, not tuned to (*) | 2 | 0.79-0.80 | 0.798-0.81 | 0.98-0.99 | | 0 | |

(*) On 14 vCPUs of a shared machine.

No prediction was left pending at the end of these runs. Only about half of a split partition's later bytes are predicted, so a
join with more of its bytes in split partitions than `spark-joins.yaml` will fall below 0.8.

| From announcement to request | Under 10 ms | 10 to 100 ms | 0.1 to 1 s | 1 to 10 s | Mean |
|---|---|---|---|---|---|
| The demo | 16-20% | 9-12% | 16-20% | 51-55% | 1.9-2.3 s |
| TPC-H | 2-23% | 65-98% | 0-18% | 0% | 0.03-0.06 s |

## TPC-H

    ./foreflow demo scenarios/spark-tpch.yaml --policy stock,foreflow --repeat 2

Scale factor 0.1, one query at a time, run three times for six samples. This is no audited TPC-H result. Answers are identical
under `stock`, `local` and `foreflow`. **The aim that no query be over 5% slower than under `stock` is missed**, by a few queries
that shuffle almost nothing.

| Query | stock | foreflow | foreflow / stock |
|---|---|---|---|
| 1 | 1.32 (1.19-1.45) | 1.42 (1.10-1.57) | 1.07 |
| 2 | 1.50 (1.30-2.08) | 1.58 (1.26-1.71) | 1.06 |
| 3 | 2.17 (2.10-6.19) | 1.16 (0.89-1.36) | 0.54 |
| 4 | 1.83 (1.77-1.87) | 0.95 (0.77-1.02) | 0.52 |
| 5 | 3.17 (2.90-3.57) | 1.84 (1.75-1.97) | 0.58 |
| 6 | 0.30 (0.25-0.37) | 0.32 (0.24-0.48) | 1.07 |
| 7 | 3.91 (2.81-4.34) | 1.81 (1.64-1.98) | 0.46 |
| 8 | 1.50 (1.21-2.11) | 1.56 (1.43-1.74) | 1.04 |
| 9 | 4.56 (4.21-4.92) | 2.26 (1.99-2.45) | 0.50 |
| 10 | 4.54 (4.40-5.63) | 1.48 (1.31-1.59) | 0.33 |
| 11 | 1.27 (1.10-2.15) | 1.28 (1.17-1.43) | 1.00 |
| 12 | 0.95 (0.80-1.74) | 0.82 (0.75-1.10) | 0.87 |
| 13 | 1.55 (1.46-1.72) | 1.03 (0.98-1.12) | 0.66 |
| 14 | 0.57 (0.49-0.62) | 0.48 (0.43-0.52) | 0.84 |
| 15 | 1.40 (1.35-1.59) | 1.24 (1.12-1.40) | 0.89 |
| 16 | 2.04 (1.81-2.17) | 1.55 (1.40-1.68) | 0.76 |
| 17 | 1.64 (1.60-1.74) | 1.06 (0.92-2.04) | 0.65 |
| 18 | 4.63 (3.23-6.35) | 2.67 (2.48-3.00) | 0.57 |
| 19 | 0.55 (0.50-0.93) | 0.64 (0.49-16.22) | 1.17 |
| 20 | 1.14 (1.09-1.22) | 1.06 (0.93-1.36) | 0.93 |
| 21 | 3.69 (3.47-5.07) | 2.12 (1.84-2.36) | 0.58 |
| 22 | 1.54 (1.44-1.60) | 1.17 (1.08-1.47) | 0.76 |
| **All** | 47.04 (44.24-52.20) | 29.94 (27.32-47.27) | 0.64 |

Query 19's 16 s was a [failed fetch of a deleted shuffle](../tpch.md), in a build that did not yet have the server refuse such
requests. With the refusal, no fetch failed in seven runs on a shared machine.

Six samples cannot show 5%, so the short queries were run 18 times each, in three runs of:

    ./foreflow demo scenarios/spark-tpch-short.yaml --policy stock,foreflow --repeat 2

| Query | stock | foreflow | foreflow / stock | 95% interval, by bootstrap |
|---|---|---|---|---|
| 1 | 0.81 | 0.79 | 0.97 | 0.88-1.15 |
| 2 | 0.92 | 0.97 | 1.06 | 0.82-1.29 |
| 6 | 0.21 | 0.21 | 0.97 | 0.87-1.13 |
| 8 | 1.29 | 1.44 | 1.12 | 1.04-1.19 |
| 11 | 0.96 | 0.95 | 0.99 | 0.89-1.06 |
| 12 | 0.69 | 0.70 | 1.00 | 0.90-1.18 |
| 14 | 0.35 | 0.41 | 1.15 | 0.99-1.32 |
| 15 | 1.21 | 0.95 | 0.79 | 0.73-0.84 |
| 19 | 0.41 | 0.43 | 1.05 | 0.87-1.26 |
| 20 | 0.78 | 0.85 | 1.09 | 0.99-1.16 |

Queries 8, 14 and 20 lose 0.05 to 0.15 s. That build read ahead more than it used, but nine samples without the waste show
queries 8, 14, 19 and 20 still 9%, 8%, 14% and 26% slower, with `foreflow` on the colder executors in two runs of three.

### Where the short queries lose

**A newly started agent serves its first fetches slowly, and the lab starts new agents for every run.** Warm agents add about 5 ms of
fetch wait to a query. Foreflow also takes CPU time beside the executors, and what that costs a query is within the noise.

[experiments/short-queries](../../experiments/short-queries/README.md) runs query 8 and then passes of queries 14, 19, 20 and 8, on 14 vCPUs of a
shared machine. These are means in seconds, with standard errors. Fetch wait is summed over the tasks, and a pass over its queries.

| | stock | foreflow, in `pass-through` | local | foreflow |
|---|---|---|---|---|
| Runs | 5 | 4 | 4 | 5 |
| Fetch wait: first query | 0.98 ± 0.03 | 0.98 ± 0.04 | 1.11 ± 0.04 | 1.56 ± 0.02 |
| Fetch wait: pass 1 | 0.68 ± 0.02 | 0.70 ± 0.03 | 0.80 ± 0.03 | 0.95 ± 0.06 |
| Fetch wait: each of passes 2 to 4 | 0.50 ± 0.01 | 0.50 ± 0.00 | 0.51 ± 0.01 | 0.52 ± 0.01 |
| Time: first query | 1.38 ± 0.08 | 1.35 ± 0.14 | 1.38 ± 0.09 | 1.63 ± 0.07 |
| Time: pass 1 | 2.36 ± 0.13 | 2.44 ± 0.02 | 2.59 ± 0.08 | 2.59 ± 0.10 |
| Time: each of passes 2 to 4 | 2.15 ± 0.08 | 2.23 ± 0.07 | 2.17 ± 0.03 | 2.39 ± 0.12 |
| CPU in a run: forwarders or agents | 3.9 | 12.0 | 10.1 | 14.4 |
| CPU in a run: controllers | 0 | 3.9 | 0 | 4.1 |
| Executors' threads waiting for a core | 8.3 | 12.2 | 10.5 | 12.2 |

In passes 2 to 4, three quarters of the difference in time falls where no task is reading a shuffle. No fetch is large enough to be
announced, placed or braked, and the longest hold at a gate was 21 ms.

Five more runs of each policy, with eight passes, agree. Fetch wait under `stock` and `foreflow` was 1.11 and 1.69 s in the first query,
0.73 and 1.07 s in pass 1, and 0.42 and 0.44 s in each of passes 4 to 8. Those passes took 2.37 ± 0.05 and 2.50 ± 0.13 s. In them queries 14, 19,
20 and 8 took 0.95, 0.99, 1.08 and 1.09 times as long as under `stock`, so warm agents are not shown to meet the aim either. Competition for
cores is the likely cause of the rest, but is not proven.

## Faults

    ./foreflow demo scenarios/spark-faults.yaml --policy foreflow

An agent is killed, then the leader, then a spine, and another agent hangs, all in mid-shuffle and with Spark's default
retries. In one run on a shared machine the answers were right, no map ran again, no task failed, no promise was broken and
`fallback_max_ms` was 84. An agent's restart closes its connections, so the fetches on them wait Spark's 5 s and are retried.

## The adapter on a large host

    ./mvnw test -pl adapters -am -Dtest=LargeHostTest -Dexcluded=none

With 100,000 outputs of 10,000 partitions the adapter found them all in 8 s and held 105 MB. On a busy machine it labelled
46,000 fetches a second when each had to read its index from the page cache, and 86,000 to 138,000 when the offsets were in
memory. Sockets are not included: [datapath.md](0.3/datapath.md) has the whole agent.
