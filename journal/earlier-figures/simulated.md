# Simulated figures that were not measured again

**These are not of today's product.** Where no commit is named, they are of 6be98e72, whose simulator had no kernel. A cell with two figures gives the makespan and the mean job time, in seconds.
The deep pipelines were measured at commit b2dc0887, and their forecasts at be3b7fed. Only one choice in the forecast was made with them in view.

## A night on 2,400 hosts

`sim-harrow` is the night of an imagined company, Harrow, with 2,400 hosts, 900 jobs and 1.8 PB in large blocks. These are single runs of seed 1, whose bound is 2,999 s.

    ./foreflow simulate scenarios/sim-harrow.yaml --policy local,foreflow

| Policy | Memory for each agent | Makespan / mean job | Longest wait | Fetches that timed out |
|---|---|---|---|---|
| `local`, at commit 8068291f |  | 8,684 / 2,998 | 120 | 2,354 |
| `local` with no limit on holds, at commit 9b87c53a |  | 5,073 / 965 | 120 | 78,155 |
| `foreflow`, at commit 17958bdd | 1 GB | 3,916 / 730 | 56 | 0 |

Foreflow takes 1.31 times the bound, and is 1.3 times as fast as the better `local`. The fetches that timed out were tried again, and no job failed. The end depends on when one large job can start, and moves by about 4% on small changes.

## Smaller nights with no limit on holds

These are of commit 9b87c53a or earlier. With no limit on holds, `local` took a median of 616 / 156 on `sim-240-2-disks` and 352 / 76 on `slow-disks`, where `local-adaptive` took 333 / 65.
Against those, `slow-disks` gains nothing in makespan.

## Nights with larger blocks

These [ten random nights](../../experiments/gang-order) mostly have larger blocks and fewer slots. The last five were not used to tune
the defaults. Each cell is one simulated run.

| Night | Kind | Bound | `local` | `foreflow`, 1 GB | `foreflow`, 16 GB |
|---|---|---|---|---|---|
| `large-101` | 5 to 80 MB blocks, 2 slots | 252 | 337 / 165 | 310 / 146 | 285 / 132 |
| `large-102` | 8 to 120 MB blocks, 3 slots | 365 | 485 / 271 | 498 / 244 | 419 / 229 |
| `large-103` | 2 to 30 MB blocks, 2 slots | 168 | 238 / 135 | 216 / 114 | 214 / 116 |
| `large-104` | 4 to 60 MB blocks, 2 Gbit/s links | 381 | 488 / 233 | 420 / 189 | 419 / 191 |
| `large-105` | 2 to 50 MB blocks, disks with a knee of one | 175 | 264 / 136 | 253 / 119 | 241 / 108 |
| `large-201` | 4 to 70 MB blocks, 2 slots | 185 | 302 / 164 | 277 / 141 | 218 / 121 |
| `large-202` | 1 to 25 MB blocks, 3 slots | 130 | 276 / 101 | 245 / 77 | 212 / 69 |
| `large-203` | 0.5 to 30 MB blocks, disks with a knee of one | 156 | 285 / 127 | 209 / 82 | 205 / 81 |
| `large-204` | 0.2 to 15 MB blocks, 8 slots | 134 | 269 / 123 | 188 / 53 | 173 / 47 |
| `large-205` | 0.3 to 10 MB blocks, 6 slots | 117 | 285 / 151 | 200 / 102 | 183 / 91 |

`local` is told how many streams a disk can take, and Foreflow has to learn that.

## Single jobs

These are 200 random jobs, each alone on a random cluster, with blocks of 20 kB to 200 MB. They were not used for tuning.

    experiments/single-jobs/sweep.py 1000 200

By geometric mean Foreflow ends 14% sooner than the best of `stock`, `local` and `local-readahead`. Ten jobs end over 3% later than that, and the
worst 17% later. Seven of those have links of 1 Gbit/s, and two have blocks of over 90 MB on disks that take only one or two streams.

Of the first 2,000 [random nights](../../docs/lab/simulator.md), half of them with faults, Foreflow ends 12% sooner than `local` by geometric mean. Of them, 28 end over 10% later.

## Twelve disks a host

Blocks here have 10 to 100 kB. Each cell is one run, of commit 55f207d9, or 17958bdd for the other policies in the first two rows.

| Night | Jobs | Bound | `stock` | `local` | `local-readahead` | `foreflow` |
|---|---|---|---|---|---|---|
| `sim-tiny-blocks` | 6 | 16 | 322 / 208 | 284 / 182 | 98 / 54 | 26 / 14 |
| `sim-many-jobs` | 3,010 | 121 | 195 / 33 | 165 / 22 | 121 / 0.7 | 121 / 0.6 |
| `sim-tables`, on [whole hosts](../../docs/lab/scenarios.md#whole-hosts) | 1,003 | 100 | 132 / 1.2 | | | 100 / 1.2 |

In the last two, jobs are submitted until the bound. In the first two `stock` has no page cache at all, so `local-readahead` is nearer to real Spark.

## Real processes

`lab-waves` has six hosts and blocks of 2 to 4 MB. It ran with real agents and controllers, and emulated disks and links, on an idle
8-core machine for `foreflow` and a busy 32-core one for the others. Every byte was verified.

    ./foreflow run scenarios/lab-waves.yaml --policy local,local-readahead,foreflow

| Policy | Makespan of each run | Simulated |
|---|---|---|
| `local` | 66.2 | 66.0 |
| `local-readahead` | 64.2 | 64.2 |
| `foreflow` | 47.2, 47.5 | 47.0 |

## What each part earns

This page shows how much longer a simulated night takes when one part of Foreflow is turned off and the rest stay on. Each cell
gives the **makespan and then the mean job time**, as means of seeds 1, 2 and 3. The parts depend on each other, so the figures do not add up. All are of
commits whose simulator had no [kernel](../../docs/lab/simulator.md#the-kernel).

| Part turned off | `sim-240` | `sim-240-1gbit` | `sim-240-degraded` | `waves-c` | `fast-25g` | `fast-100g` | `fast-40g-weak` | `sim-harrow` |
|---|---|---|---|---|---|---|---|---|
| None, in seconds | 440 / 67 | 357 / 45 | 310 / 46 | 367 / 110 | 159 / 62 | 52 / 28 | 55 / 15 | 3,719 / 686 |
| The controller | +19% / +21% | +20% / +87% | +163% / +432% | +17% / +32% | +30% / +58% | +16% / +32% | +169% / +208% | +137% / +350% |
| Prediction | +5% / +59% | +19% / +99% | +29% / +58% | 0% / +6% | +15% / +5% | +1% / 0% | +6% / 0% | +131% / +340% |
| Assignments and advice on reading ahead | +3% / +2% | 0% / 0% | +21% / +6% | +9% / 0% | +9% / +8% | +5% / +7% | +16% / +22% | +14% / +2% |
| Paths | 0% / 0% | -1% / 0% | +136% / +297% | +2% / +1% | +10% / +15% | +6% / +7% | +153% / +168% | 0% / 0% |
| Classes | 0% / 0% | +17% / +74% | +6% / +19% | +3% / +1% | +18% / +43% | +6% / +19% | +8% / +10% | +1% / 0% |

`sim-240` has 240 hosts with spinning disks. Its two variants have slow NICs, and three uplinks at a quarter of their rate. `waves-c` has many
waves of reducers and small blocks. The `fast-*` nights have flash disks, fast NICs and blocks of about a gigabyte, and one of them has three weak uplinks.
`sim-harrow` has 2,400 hosts, and its figures are single runs of seed 1.

Small differences are noise. On `sim-harrow` that is about 4%, since its end depends on when one large job can start. Without the controller
or without prediction, thousands of its fetches time out, hundreds of maps run again, and the night is as long as [under `local`](#a-night-on-2400-hosts).

- **What assignments earn by themselves has not been measured.** Their switch also turns off the controller's advice on reading ahead: the
  widths and turns of gangs, and which stages are urgent. Together they earn little on an ordinary night of large blocks, such as `sim-240`, and
  nothing where NICs set the pace. They earn most where uplinks are weak, and on `waves-c`, whose small blocks depend on that advice.
- **Paths earn nothing on a healthy fabric with many slow flows.** They earn some with [a few fast flows](../../docs/internals/planning.md#paths), and
  more than halve a night with weak uplinks. The gain for fast flows on a healthy fabric is a simulated one. On Linux routers it could not be told from noise.
- **Classes** earn where links set the pace.

### Method

| Part | How it was turned off | What is left |
|---|---|---|
| The controller | An event kills all controllers at the start | Each host schedules its own disks, and switches hash |
| Prediction | `--scheduler announce=arrivals` | The controller hears of a fetch only when its request arrives |
| Assignments and advice on reading ahead | `--scheduler assignments=false` | Hosts follow the standing plan, which has an order, classes and spine weights. They ignore what the controller says of single transfers and of reading ahead |
| Paths | `--planner paths=false` | Switches hash |
| Classes | A patch puts all flows in one class on the simulator's links | The order at the disks |

```sh
git apply experiments/what-each-part-earns/one-class.patch
experiments/what-each-part-earns/run.sh scenarios/sim-240.yaml scenarios/fast-25g.yaml
git apply -R experiments/what-each-part-earns/one-class.patch
```

The column for `sim-harrow` is of commit 46dda5ab, and the rest of the row for classes compares runs of commit d2dc1875. The other figures are of commit 6be98e72. Every run delivered all of its bytes, and no job failed.

## Speed

    ./foreflow simulate scenarios/NAME.yaml --policy POLICY

These are single runs under `foreflow` on an AMD EPYC, at commit 9b87c53a or earlier. The first two shared a machine of 32 vCPUs with other work, and the last had eight vCPUs to itself.

| Scenario | Fetches | Time | Processor time |
|---|---|---|---|
| `sim-240` | 0.5 million | 22 s | 35 s |
| `sim-240-small-blocks` | 12 million | 94 s | 108 s |
| `sim-harrow` | 45 million | 12.5 minutes | 82 minutes, about half of it spent waiting for other threads |

Nights of long blocks, such as the first and the last, take about twice as long since the simulator has had [a kernel](../../docs/lab/simulator.md#the-kernel).
The simulator is bound by cache misses. The same run can take twice as long beside other programs, even with cores to spare.

## What the approximations change

The simulator has [two approximations](../../docs/lab/simulator.md#how-it-works), a tolerance and zones. Each cell is the makespan / mean job time
in seconds, with seed 1 and the option at the head of its column, at commit 6be98e72.

| Scenario | Policy | Default | `--tolerance 0.1ms` | `--zones 6` |
|---|---|---|---|---|
| `sim-240-1gbit` | `stock` | 443 / 90.7 | 443 / 90.9 | 443 / 91.6 |
| | `local` | 417 / 85.2 | 416 / 85.2 | 416 / 85.4 |
| | `varys` | 440 / 48.7 | 442 / 48.9 | 442 / 49.4 |
| | `foreflow` | 368 / 45.1 | 368 / 44.8 | 366 / 44.7 |
| `sim-240-12-disks` | `stock` | 1,120 / 264.5 | 1,093 / 267.2 | 1,153 / 265.2 |
| | `local` | 414 / 67.4 | 413 / 67.3 | 414 / 67.5 |
| | `varys` | 423 / 48.8 | 423 / 48.9 | 422 / 48.8 |
| | `foreflow` | 313 / 45.4 | 314 / 45.5 | 308 / 45.6 |

Makespans move by under 2%, except that of `stock` on overloaded disks, which moves by 3%. A disk that is past its knee gathers ever
more streams, so a small change decides which disk ends the night.

## Nights of deep pipelines

    for night in $(seq 500 529); do experiments/foresight/run.sh $night out; done
    python3 experiments/foresight/summary.py out

Each of these 30 nights has 120 to 240 hosts and 80 to 140 jobs, half of them in pipelines up to 25 deep. The night that is measured follows
three others with different task placements. On each, sizes drift by 10 to 20%, and a tenth of the jobs are new or missing. Times are
geometric means, and every byte was delivered.

| | Makespan | Mean job | Fetch timeouts | Longest wait |
|---|---|---|---|---|
| `local` | 1,003 s | 98.2 s | 0 | 1,461 s |
| `local` with [no limit on holds](0.3/makespan.md), at commit b07fd215 | 913 s | 87.2 s | 658 | 135 s |
| `foreflow`, with no history | 789 s | 57.1 s | 0 | 110 s |
| `foreflow`, after three nights | **709 s** | 66.8 s | 0 | 81 s |

History ends the night 10% sooner, and makes the mean job 17% longer. Single nights end from 2% to 19% sooner. The result is 1.16 times
a [bound that allows for release times](../../experiments/release-bound), and ten nights are within 1.10 times theirs.

When tonight's pipelines are rewired and renamed, the history is recognised as useless. Those nights end no sooner than without it, and up to 2.5% later.

## 2,400 hosts

    experiments/foresight/harrow.sh out

`scenarios/sim-harrow.yaml` is varied in the same way. These are single runs at commit c9cb9679, and three fourth nights share one history. Because each
night [takes long to simulate](0.3/simulator.md#speed), the three earlier ones ran side by side, each with no history of its own.

| Night | No history | After three nights | Mean job, without and with | The forecast's worst error from half way |
|---|---|---|---|---|
| 3 | 3,786 s | 3,377 s | 643 s, 567 s | 3.5% |
| 4 | 3,948 s | 3,848 s | 644 s, 572 s | 1.4% |
| 5 | 3,862 s | 3,387 s | 639 s, 579 s | 10.9% |

That is 8.6% sooner, as a geometric mean. A single night's end moves by about 4% on small changes. No fetch timed out.

Where single blocks are several GB, some fetches time out with or without history, and [more do with it](../slots.md#harrow).

## The forecast

On the 30 nights of deep pipelines, as a share of the makespan:

| The forecast's error | Within 5% | Within 10% | Worst |
|---|---|---|---|
| Half way through the night | 17 nights | 25 nights | 16% late |
| At its worst from then on | 11 nights | 23 nights | 20% |

The range held the real end in 93% of the forecasts from half way on. A forecast cannot know that a job will be left out, or how long a new
one is, so watch the late end of the range if a deadline matters.
