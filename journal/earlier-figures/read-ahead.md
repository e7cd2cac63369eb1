# Read-ahead on small blocks

[Read-ahead](../../docs/internals/read-ahead.md) against `local`, and against `local-readahead`, which has the same memory and predicts
nothing. Times are makespans in seconds. "Unused" is what was read ahead and never served, as a share of the night's bytes.
The machine is an AMD EPYC with 32 vCPUs and 128 GB. [Real Spark's figure](spark.md) stands with its others.

## Simulated

    ./foreflow simulate scenarios/NAME.yaml --policy local,local-readahead,foreflow --seed N

The median of seeds 1 to 3, with the worst in brackets, at the default 1 GB:

| Scenario | Bound | `local` | `local-readahead` | Unused | `foreflow` | Unused | Over `local` | Over the baseline |
|---|---|---|---|---|---|---|---|---|
| lab-small-blocks | 11.9 | 114 (118) | 31.3 (31.5) | 8% | 22.8 (23.1) | 1% | 5.0 times | 1.4 times |
| sim-240-small-blocks | 16.1 | 242 (246) | 89.1 (91.4) | 217% | 22.3 (22.7) | 0.3% | 10.8 times | 4.0 times |

The bound leaves out slots. On lab-small-blocks the last job's maps cannot end before 15 s, whatever the policy.

With other values of `agent_memory`, and with no controller (`--scheduler announce=nothing`), for seed 1:

| Scenario | Memory | `local` | `local-readahead` | `foreflow` | Unused | No controller | Unused |
|---|---|---|---|---|---|---|---|
| lab-small-blocks | 64 MB | 114 | 112 | 34.3 | 3% | 37.2 | 9% |
| | 256 MB | 114 | 101 | 23.1 | 1% | 24.1 | 8% |
| | 1 GB | 114 | 30.9 | 22.8 | 1% | 24.7 | 8% |
| sim-240-small-blocks | 64 MB | 242 | 243 | 37.2 | 4% | | |
| | 1 GB | 242 | 87.9 | 21.9 | 0% | 22.6 | 1% |
| small-blocks-mixed | 64 MB | 83.4 | 63.4 | 46.9 | 7% | 44.4 | 7% |
| | 1 GB | 83.4 | 45.5 | 34.5 | 0% | 39.4 | 2% |

## Real processes

    ./foreflow run scenarios/lab-small-blocks.yaml --policy local-readahead,foreflow

Three runs of each, on a virtual machine that ran nothing else. Those that ended verified every byte, with
`emulation_valid` true. `lab-small-blocks-slow` is the same night with every rate halved and every time doubled. Rows that
name no commit are from before 22b2b21.

| Scenario | Policy | Runs | Simulated | Unused |
|---|---|---|---|---|
| lab-small-blocks | `local-readahead` | 35.2, 35.4, 39.7 | 30.9 | 2% to 4% |
| | `foreflow` | 34.0, 34.5, 37.8 | 22.8 | 0.02% |
| | `foreflow` at 22b2b21, alternating with the next row | 34.9, 35.3, 35.3 | 22.8 | 0.03% |
| | `foreflow` at da3a46e | 31.3, 32.5, 34.5 | 22.8 | 0.02% |
| lab-small-blocks-slow | `local-readahead` | 63.9, 72.4, 73.1 | 61.8 | 4% to 6% |
| | `foreflow` | 57.6, 67.4, and one cut off after 100 s of wall time | 45.7 | 0.03% |

**This misses the aim of four times.** On lab-small-blocks `foreflow` is 3.5 times faster than the simulated `local`,
which was not run for real. It was 3% ahead of the baseline, within the spread, when both were last run. Each of the
372,000 fetches wakes 28 event loops in turn while its reducer waits, where the simulator has no round trips at all. About
22 cores are busy, and no thread is more than two thirds so. [The journal](../data-path-speed.md) has the attempts.
On the slowed night the host withheld CPU in four of the six runs, most of all in the one that was cut off, and even the
best run of `foreflow` is 26% over its simulation.

## By block size and memory

![The gain from read-ahead by block size, at four sizes of memory](read-ahead.svg)

One simulated night on 12 hosts, from [experiments/read-ahead-sweep](../../experiments/read-ahead-sweep/README.md). Each
cell has the makespan with read-ahead on, its unused share in brackets, and then the baseline's makespan at the best of
four fixed lengths for that point. The worst point is 0.1% slower than with read-ahead off.

| Block | Off | 64MB | 256MB | 1GB | 4GB |
|---|---|---|---|---|---|
| 10kB | 30.1 | 5.8 (5%) / 6.0 | 5.8 (5%) / 6.0 | 5.8 (5%) / 6.0 | 5.8 (5%) / 6.0 |
| 30kB | 30.6 | 6.0 (21%) / 7.6 | 6.3 (3%) / 6.5 | 6.3 (3%) / 6.5 | 6.3 (3%) / 6.5 |
| 100kB | 32.0 | 6.7 (4%) / 22.7 | 7.2 (7%) / 8.2 | 7.7 (1%) / 7.7 | 7.7 (1%) / 7.7 |
| 300kB | 35.9 | 11.8 (1%) / 35.0 | 9.7 (2%) / 28.4 | 9.8 (2%) / 12.0 | 9.5 (1%) / 12.0 |
| 1MB | 49.3 | 39.4 (0%) / 50.4 | 26.6 (0%) / 50.4 | 25.3 (1%) / 44.5 | 25.6 (1%) / 30.2 |
| 2MB | 70.1 | 70.1 (0%) / 71.3 | 51.7 (0%) / 71.3 | 48.4 (0%) / 71.3 | 48.3 (0%) / 56.4 |
| 4MB | 111.6 | 111.6 (0%) / 113.5 | 111.6 (0%) / 113.5 | 111.6 (0%) / 113.5 | 111.6 (0%) / 111.8 |
| 10MB | 237.5 | 237.8 (0%) / 242.4 | 237.5 (0%) / 242.4 | 237.5 (0%) / 242.4 | 237.5 (0%) / 242.4 |
| 100MB | 2224.0 | 2224.0 (0%) / 2180.3 | 2224.0 (0%) / 2180.3 | 2224.0 (0%) / 2180.3 | 2224.0 (0%) / 2180.3 |

Prediction adds little while the whole shuffle fits in memory, and most when it does not. Neither helps from 4 MB up.
The sweep is from before 22b2b21, so it leaves out the reading of [neighbouring blocks of 6 to 24 MB](../read-ahead.md#blocks-of-middling-size).
