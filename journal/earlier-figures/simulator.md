# Speed and accuracy of the simulator

Times are from an AMD EPYC with 32 vCPUs and 128 GB.

## Speed

    ./foreflow simulate scenarios/NAME.yaml --policy POLICY

| Scenario | Fetches | Policy | Wall time | Machine |
|---|---|---|---|---|
| sim-240 | 0.5 million | `foreflow`, the slowest | 7.7 to 8.1 s in three runs | Quiet |
| sim-240-small-blocks | 12 million | `local`, `foreflow`, `local-readahead` | 62, 81, 143 s | Load average about 100 |
| sim-harrow | 45 million | `foreflow` | 383 s and 6.6 GB, in one run | 18 cores, shared with one other run |

`sim-harrow` uses 11 threads for that. On one core it takes 22 to 24 minutes under `foreflow`, and less than 9 under
`varys`.

## Against exact solutions

`NetworkTest` solves random cases of 40 flows by plain progressive filling at every event. Over 40 such cases, with flows
that last about 1.5 s, the mean absolute error in a flow's end was:

| `--tolerance` | Collapsing disks and links | Three priority classes |
|---|---|---|
| 1 ms, the default | 3.2 ms | 3.5 ms |
| 0.1 ms | 0.36 ms | 0.37 ms |
| 0.01 ms | 0.035 ms | 0.037 ms |

## Against real processes

[The replayed nights](replay.md) have the simulated makespans beside the real ones. `stock` and `local` are within 10% on
lab-night and lab-degraded, as is `foreflow` on lab-night. Real `foreflow` is a little slower than simulated on lab-degraded,
and [over a third slower on lab-small-blocks](read-ahead.md#real-processes). The simulator has no round trips, no cold JVMs
and no limit from CPUs.

## What the approximations change

Makespan / mean job time in seconds, with seed 1. The `foreflow` rows compare settings of the simulator under one build of
the planner; [its current figures](makespan.md) stand elsewhere.

| Scenario | Policy | Default | `--tolerance 0.1ms` | `--zones 6` |
|---|---|---|---|---|
| sim-240-1gbit | `stock` | 444 / 91.2 | 444 / 91.1 | 444 / 91.2 |
| | `local` | 415 / 85.4 | 415 / 85.3 | 415 / 85.8 |
| | `varys` | 442 / 48.9 | 442 / 48.8 | 443 / 49.4 |
| | `foreflow` | 367 / 46.3 | 364 / 46.0 | 367 / 46.0 |
| sim-240-12-disks | `stock` | 1009 / 265 | 1110 / 265 | 1152 / 271 |
| | `local` | 413 / 67.7 | 412 / 67.6 | 413 / 67.3 |
| | `varys` | 422 / 48.9 | 420 / 48.9 | 421 / 49.0 |
| | `foreflow` | 315 / 45.4 | 314 / 45.4 | 307 / 45.1 |

Gated policies move by under 1%, apart from one makespan by 2.6%. The makespan of `stock` on collapsing disks moves by up
to 14% while its mean hardly does: a disk that passes its knee gathers ever more streams, so a small change decides which
one ends the night. Read that figure as approximate.
