# Real Hadoop

Hadoop 3.5.0 in the lab, on 14 to 18 of the 32 vCPUs of an AMD EPYC with 128 GB, shared with other work. Times run from
submission to the job's end, and include 10 to 15 s of starting JVMs and running maps (25 s with 64 maps) that no policy
changes. Every sort validated, and `emulation_valid` was true in every run. Figures marked * are older, from before 22b2b21.

## Sorts

    ./foreflow demo [FILE] --framework hadoop

| Scenario | Figure | `stock` | `local` | `foreflow` | Against `stock` | Against `local` |
|---|---|---|---|---|---|---|
| The demo: 4 hosts of 1 disk, 12 GB | Makespan | 87.1 s | 31.9 s | 30.1 s | 2.89x | 1.06x |
| `scenarios/hadoop-disks.yaml`: 2 hosts of 4 disks, 24 GB | Makespan | 151.0 s* | 71.1 s* | 57.5 s* | 2.62x | 1.24x |
| `scenarios/hadoop-mix.yaml`: three skewed jobs, early reducers | Makespan, round 1 | 124.7 s* | 46.5 s | 45.6 s | 2.7x | 1.02x |
| | Makespan, round 2 | | 45.6 s | 43.9 s | | 1.04x |
| | First request to last byte | | 35.9, 35.5 s | 33.3, 33.0 s | | 1.08x |
| | Mean job time, round 1 | 97.4 s* | 37.1 s | 29.9 s | 3.3x | 1.24x |

With one disk a host, `local` already keeps every disk at its full rate, and `foreflow` gains only by starting them
earlier: about 2.5 s. Starting JVMs varies by as much, and YARN now and then puts a map on another host, so a single run can
go either way. With several disks, Hadoop picks each output's at random, and a run can be off by more. No fetch failed in
any of these runs.

Confined to two cores the demo still validates, but starting JVMs sets the pace: `local` took 79.3 s and `foreflow`, with
three controllers to run as well, 96.0 s, and predicted only 11% of the bytes.

## Prediction

`predicted_share` and `predicted_precision` were 1.00 in every run of the table, and `placed_share` over 0.99.

| Run | Share | Precision | Wrong sizes | Lead under 10 ms | 1 to 10 s | Over 10 s | Mean |
|---|---|---|---|---|---|---|---|
| The demo | 1.00 | 1.00 | 0 of 192 | 0% | 86% | 14% | 4.5 s |
| `hadoop-mix.yaml` | 1.00 | 1.00 | 0 of 213 | 0% | 90% | 10% | 4.4 s |
| Reducers that abandon replies | 1.00 | 1.00 | 0 of 48 | 40% | 60% | 0% | 1.0 s |

Most of a lead is the reducer's JVM starting, so idle cores would shorten it. The last row is the case of `HadoopIT` in which
reducers have 3 MB of memory. They come back for abandoned blocks within milliseconds, so those predictions are right but
of little use. No prediction was left pending in these runs.

With `mapreduce.shuffle.ssl.enabled`, a sort through the agents validates with no failed fetch, and nothing is predicted.

## Faults

    ./foreflow demo scenarios/hadoop-faults.yaml --framework hadoop --policy foreflow \
        --conf mapreduce.shuffle.connection-keep-alive.enable=true

During one 36 GB sort, an agent is killed and another hangs, the leader is killed and its successor paused, a spine is
killed, a leaf paused and all controllers cut off. Reducers have the [three settings](../../docs/internals/hadoop.md)
that keep a restart short: `connect.timeout` 5000, `fetch.retry.enabled` and `retry-delay.max.ms` 3000.

| Connections | Broken promises | Failed fetches | Tasks lost | Maps rerun | `fallback_max_ms` | Makespan |
|---|---|---|---|---|---|---|
| Kept | 0 | 0 | 0 | 0 | 145 | 78.3 s |
| Not kept* | 0 | 0 | 0 | 0 | 143 | 86.6 s |

Amid those faults the share was 0.93 and the precision 0.89. Forty predictions were cancelled, and 22 were still pending when
the job ended. Those are cancelled when YARN deletes the outputs, a few seconds later.

Killing a whole machine is Hadoop's own case: the lab's NodeManagers have no recovery, so its maps run again.
