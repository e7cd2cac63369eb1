# Makespan and job time

These are simulated nights, with the production planner and scheduler at their default settings. Cells are **makespan /
mean job time in seconds**, each the median of seeds 1, 2 and 3. The same seed gives the same result; `foreflow`'s are from commit
da3a46e, and the baselines' from 78c8dfe.
Runs on real processes are in [replay.md](replay.md), and small blocks in [read-ahead.md](read-ahead.md).

```sh
for seed in 1 2 3; do
  ./foreflow simulate scenarios/sim-240.yaml --seed $seed --policy local,local-adaptive,hedera,varys,foreflow
done
```

`local` is the baseline to beat: where disks set the pace, the gate alone ends a night about three times sooner than `stock`.
`local-adaptive` is Foreflow's own gate with no controller. "Longest wait" is `fetch_wait_max_s` over the three seeds. No
rule table overflowed under `foreflow`, and no job failed.

| Scenario | Bound | `local` | `local-adaptive` | `hedera` | `varys` | `foreflow` | Its worst seed | Saved over `local` | Of the bound | Longest wait (`local`) |
|---|---|---|---|---|---|---|---|---|---|---|
| `sim-harrow` | 2,615 | 4,392 / 873 | - | - | - | **3,703 / 678** | 3,932 / 680 | 16% / 22% | 1.42 | 67 (513) |
| `sim-240` | 374 | 487 / 104 | 472 / 79 | 486 / 104 | 515 / 65 | **458 / 66** | 464 / 68 | 6% / 37% | 1.22 | 50 (84) |
| `sim-240-2-disks` | 506 | 616 / 156 | 604 / 116 | 615 / 156 | 661 / 89 | **580 / 97** | 589 / 99 | 6% / 38% | 1.15 | 50 (114) |
| `sim-240-12-disks` | 240 | 412 / 66 | 397 / 56 | 411 / 66 | 416 / 49 | **309 / 45** | 317 / 45 | 25% / 32% | 1.29 | 48 (62) |
| `sim-240-gentle-disks` | 240 | 412 / 66 | 397 / 56 | 411 / 66 | 416 / 49 | **307 / 45** | 317 / 45 | 25% / 32% | 1.28 | 49 (62) |
| `sim-240-1gbit` | 297 | 415 / 86 | 415 / 70 | 408 / 84 | 440 / 49 | **366 / 45** | 377 / 45 | 12% / 48% | 1.23 | 49 (60) |
| `sim-240-degraded` | 240 | 808 / 252 | 417 / 64 | 432 / 74 | 855 / 105 | **305 / 46** | 320 / 46 | 62% / 82% | 1.27 | 51 (218) |
| `sim-storm` | 79 | 106 / 83 | 106 / 82 | 106 / 82 | 123 / 70 | **96 / 58** | 103 / 59 | 9% / 30% | 1.22 | 48 (16) |
| `lab-night` | 73 | 92 / 31 | 89 / 26 | 92 / 31 | 93 / 25 | **88 / 25** | 89 / 26 | 4% / 20% | 1.22 | 47 (15) |
| `lab-degraded` | 46 | 191 / 82 | 75 / 25 | 90 / 32 | 189 / 51 | **70 / 20** | 70 / 22 | 63% / 76% | 1.51 | 28 (76) |

`sim-harrow`, or Harrow's night, has 2,400 hosts, 900 jobs and 1.8 PB. It has up to 11.6 million live transfers, and its fullest rule table holds 236 rules. Its `local` runs were
made just before a change to the simulator's links that moves results by under 0.5%. On seeds 1 and 2 `varys` gives
4,399 / 739 and 4,520 / 738, with waits of over 1,800 s, against 3,703 / 680 and 3,932 / 664 for `foreflow`.
The other baselines were not run on it.

The scenarios below have other hardware, frameworks and job mixes. They were used to find faults in the defaults, so
they are not a held-out test.

| Scenario | Bound | `local` | `local-adaptive` | `hedera` | `varys` | `foreflow` | Its worst seed | Saved over `local` | Of the bound | Longest wait (`local`) |
|---|---|---|---|---|---|---|---|---|---|---|
| `flash` | 192 | 254 / 35 | 252 / 35 | 251 / 34 | 229 / 26 | **239 / 26** | 264 / 26 | 6% / 27% | 1.24 | 46 (0) |
| `tiny-jobs` | 28 | 30 / 6.5 | 30 / 6.1 | 30 / 6.5 | 30 / 5.7 | **30 / 5.9** | 30 / 5.9 | 1% / 10% | 1.06 | 8 (4) |
| `early-reducers` | 176 | 258 / 76 | 246 / 64 | 258 / 76 | 257 / 57 | **235 / 58** | 255 / 59 | 9% / 24% | 1.34 | 56 (54) |
| `small-rule-table` | 172 | 600 / 202 | 332 / 52 | 375 / 126 | 604 / 89 | **215 / 40** | 219 / 41 | 64% / 80% | 1.25 | 48 (237) |
| `slow-disks` | 221 | 343 / 76 | 328 / 65 | 341 / 76 | 328 / 51 | **333 / 55** | 347 / 69 | 3% / 28% | 1.51 | 88 (174) |
| `knee-2` | 212 | 291 / 66 | 257 / 54 | 290 / 66 | 256 / 42 | **269 / 46** | 281 / 49 | 7% / 30% | 1.27 | 52 (102) |
| `knee-8` | 150 | 190 / 45 | 188 / 41 | 189 / 44 | 200 / 31 | **189 / 31** | 191 / 32 | 1% / 31% | 1.26 | 47 (29) |
| `few-slots` | 291 | 369 / 108 | 351 / 101 | 369 / 108 | 387 / 84 | **341 / 77** | 346 / 90 | 8% / 29% | 1.17 | 49 (107) |
| `shifting-load` | 164 | 282 / 101 | 205 / 54 | 210 / 60 | 270 / 68 | **204 / 43** | 211 / 43 | 28% / 57% | 1.24 | 50 (60) |

## Nights that were held out

These were first run after the defaults were fixed. The first sixteen are [random nights](../../experiments/night-tuning)
on eight kinds of hardware, with one run each.

| Night | Bound | `local` | `local-adaptive` | `varys` | `foreflow` | Its longest wait |
|---|---|---|---|---|---|---|
| `night100` | 99 | 137 / 43 | 138 / 43 | 137 / 24 | 117 / 24 | 47 |
| `night101` | 340 | 416 / 86 | 421 / 73 | 420 / 56 | 435 / 62 | 50 |
| `night102` | 239 | 288 / 123 | 281 / 107 | 302 / 53 | 286 / 50 | 49 |
| `night103` | 2,099 | 2,474 / 1,030 | 2,395 / 953 | 2,522 / 476 | 2,439 / 673 | 153 |
| `night104` | 263 | 382 / 103 | 382 / 94 | 375 / 80 | 367 / 88 | 47 |
| `night105` | 214 | 284 / 92 | 270 / 67 | 262 / 51 | 265 / 55 | 47 |
| `night106` | 169 | 225 / 59 | 195 / 52 | 193 / 47 | 199 / 45 | 46 |
| `night107` | 335 | 536 / 97 | 483 / 83 | 454 / 72 | 495 / 77 | 81 |
| `night108` | 417 | 468 / 103 | 466 / 90 | 477 / 39 | 468 / 41 | 47 |
| `night109` | 363 | 388 / 219 | 388 / 192 | 383 / 128 | 401 / 144 | 55 |
| `night110` | 522 | 583 / 212 | 578 / 198 | 579 / 93 | 539 / 104 | 58 |
| `night111` | 456 | 704 / 117 | 701 / 111 | 694 / 72 | 715 / 70 | 67 |
| `night112` | 582 | 795 / 165 | 775 / 137 | 697 / 92 | 701 / 115 | 48 |
| `night113` | 249 | 329 / 75 | 330 / 45 | 330 / 36 | 329 / 38 | 47 |
| `night114` | 197 | 240 / 141 | 236 / 124 | 239 / 85 | 236 / 83 | 50 |
| `night115` | 844 | 1,043 / 191 | 1,035 / 177 | 994 / 157 | 970 / 158 | 49 |
| `sim-240`, seeds 11 to 13 | 347 | 511 / 101 | - | 518 / 65 | 421 / 65 | 47 |
| `lab-night`, seeds 11 to 13 | 61 | 87 / 31 | - | 83 / 23 | 80 / 23 | 36 |
| `knee-2`, seeds 11 to 13 | 204 | 240 / 63 | - | 236 / 41 | 235 / 46 | 50 |

Over the sixteen, by geometric mean, `foreflow` ends 4% before `local`, 2% before `local-adaptive` and 1% before `varys`.
Its mean job is 38% shorter than `local`'s and 7% longer than that of `varys`. Five of them end 3 to 9% after the best
other policy, two have a mean job over 15% behind `varys`, and three have a wait of over a minute.

## Where it gains little, or loses

- **One hot disk.** On `sim-240`, `sim-240-2-disks` and `lab-night` a single disk is busy for most of the night under any
  gate, so only job times improve much.
- **Tiny jobs** spend their time computing.
- **`flash` and `knee-2`** end 4 to 5% later than under the best other policy, `varys`. One seed of `flash` ends after
  `local`'s median.
- **`slow-disks`** has a wait of over a minute. A disk that drops to 30% of its speed under a 40 s queue leaves no order
  that avoids it. Harrow's longest wait is 67, 66 and 62 s on the three seeds.
- **Huge blocks on a full cluster** leave no room to order anything. [Harrow's night with blocks six times as large](../../experiments/unlimited-holds)
  gives 3,565 / 583 and a wait of 307 s, about as `local` does.
- **Waits are longer than they need be** where `local` has no long queue, as on `flash`: a large job's fetch may give way
  for 46 s.

## Why the bound is out of reach

The bound lets the busiest disk work from time 0, but most of its work belongs to jobs that are submitted later or wait
for others. It also lets a reducer run at the speed of its link, but five fetches draw on at most five disks.
[experiments/release-bound](../../experiments/release-bound) allows for both. Medians of the same seeds:

| Scenario | Bound | With release times | And five disks to a reducer |
|---|---|---|---|
| `sim-harrow` | 2,615 | 2,712 | 2,834 |
| `sim-240` | 374 | 398 | 398 |
| `sim-240-2-disks` | 506 | 519 | 519 |
| `sim-240-12-disks` | 240 | 272 | 319 |
| `sim-240-1gbit` | 297 | 331 | 331 |
| `lab-night` | 73 | 77 | 77 |

So no schedule comes within 1.10 times the bound on `sim-240-12-disks` or `sim-240-1gbit`. On the first, `foreflow` gets
under the last column, by reading ahead for its hottest reducers.

The rest of the gap is mostly foresight. Even these bounds know which disk will turn out hottest and which small job a
large one is waiting for. Foreflow knows neither until the outputs are written. On seed 2 of `sim-240` the hottest disk
had a queue in every sample from 100 s to the end, so all that was left to gain lay before its large jobs had appeared.

Harrow's night ends with a chain. In a trace of seed 1, whose bound is 2,999 s, the large jobs end from about 2,900 s on.
A 13 TB job that waited for another can first fetch at 3,041 s, and its largest reducer needs 617 s of its link.
[Other orders](../ordering.md#a-second-search) moved makespans by under 1% on average.

## What each part earns

Each row adds its option to the command above.

|  | `sim-240-2-disks` | `sim-240-12-disks` | `few-slots` | `lab-degraded` |
|---|---|---|---|---|
| Everything on | 580 / 97 | 309 / 45 | 341 / 77 | 70 / 20 |
| `--scheduler announce=arrivals` | 584 / 158 | 380 / 66 | 379 / 116 | 71 / 23 |
| `--planner paths=false` | 580 / 97 | 314 / 44 | 339 / 75 | 187 / 53 |
| `--planner order=false` | 571 / 152 | 383 / 65 | 358 / 113 | 72 / 24 |
| `--planner rate_caps=false` | 581 / 97 | 314 / 44 | 333 / 76 | 68 / 20 |
| `--planner brakes=false` | 561 / 109 | 302 / 46 | 329 / 97 | 70 / 20 |
| `--scheduler read_ahead=false` | 579 / 96 | 339 / 45 | 342 / 80 | 72 / 19.9 |

Order earns the job time, and the makespan where hot reducers or slots set it. It depends on prediction: with
`announce=arrivals` the planner hears of no map output, and so knows no shuffle's size. Paths earn nothing on a healthy
fabric and nearly all of the gain on a degraded one. Rate caps earn nothing measurable. Reading ahead earns makespan where hot reducers set it. The brake costs up to 4% of the
makespan, and without it the longest wait on these scenarios is 100 s.

## Old counters

At commit 78c8dfe: `lab-degraded` with other values of `stats_delay`, beside a [naive policy](../../experiments/reactive-paths) that favours
whichever uplinks had the shortest queues. Moves are path changes of running transfers. About 270 of `foreflow`'s are a
reducer's first fetches getting their assignments, which happens on a healthy fabric too.

| `stats_delay` | `foreflow` | Its moves | Reactive | Its moves |
|---|---|---|---|---|
| 0.1 s | 71 / 20 | 587 | 95 / 27 | 81,880 |
| 0.5 s | 70 / 20 | 590 | 94 / 28 | 49,478 |
| 1 s | 70 / 18.9 | 619 | 91 / 27 | 44,955 |
| 2 s | 68 / 19.6 | 696 | 95 / 28 | 37,810 |
| 5 s | 70 / 19.8 | 660 | 92 / 25 | 33,031 |

![Link load and moves over time](stats-delay.svg)

## Slow placement

At commit 78c8dfe: `sim-storm`, seed 1, with `--controller-latency`. It has 399,000 live transfers at its peak.

| Latency | Makespan | `placed_share` | `standing_plan_share` | `predicted_share` |
|---|---|---|---|---|
| 10 ms | 96.5 s | 1.000 | 0.000 | 1.000 |
| 50 ms | 96.0 s | 0.999 | 0.001 | 0.975 |
| 500 ms | 95.9 s | 0.977 | 0.023 | 0.967 |

Only a reducer's first few fetches can start unplaced, and the standing plan covers them. The option delays answers
without lapsing the lease. A real controller that left an announcement unanswered for 500 ms would lose its lease, and
the agents would carry on alone.

## Limits of the model

- One stream can take a disk's whole rate, and only shuffle reads use disks. Real disks also serve map input, spills and
  output.
- A fetch has a connection of its own. Real Spark shares one among an executor's tasks, which leaves less to reorder.
- Links share perfectly, with strict priority and no loss.
- A reducer takes bytes as fast as they come, and tasks are pinned to hosts.
- No fetch times out. Real Spark drops a connection after 120 s of silence, which the longer waits under `local` and
  `varys` would exceed.

See also [the simulator](../../docs/lab/simulator.md).
