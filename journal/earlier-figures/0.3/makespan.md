# Makespan and job time

These are simulated nights, with the planner and the scheduler at their default settings. A cell with two figures gives
the **makespan and then the mean job time**, in seconds. No schedule could end a night before its [bound](../../../docs/lab/scenarios.md#the-bound). The same seed
always gives the same result. Other pages have [runs on real processes](replay.md), and
[nights of small or middling blocks](read-ahead.md), where Foreflow gains most.

`local` is the baseline to beat: it limits each disk's streams, which by itself ends a disk-bound night about three times sooner
than `stock`. `local-adaptive` also serves small shuffles first and gives slow fetches a new path. `varys` is an ideal that is told
every size in advance. "Longest wait" is the longest that any fetch went without a byte.

`local` runs in Foreflow's agent, which lets a fetch go after 100 s. Where its queues are that long, this overloads the disks, and a queue with
no such limit does better. [Earlier runs](../simulated.md) have that queue, and a night on 2,400 hosts.

## Eighteen nights

Each cell is one run of seed 1, at commit ad1ca740. These scenarios were used to find faults in the defaults, so
they are not a held-out test.

    ./foreflow simulate scenarios/sim-240.yaml --policy local,local-adaptive,varys,foreflow

| Scenario | Bound | `local` | `local-adaptive` | `varys` | `foreflow` | Saved over the better local policy | Longest wait (`local`) |
|---|---|---|---|---|---|---|---|
| `sim-240` | 374 | 477 / 98 | 599 / 82 | 540 / 66 | **474 / 68** | 0% / 17% | 51 (87) |
| `sim-240-2-disks` | 477 | 1,001 / 215 | 595 / 113 | 691 / 88 | **598 / 98** | 0% / 13% | 50 (675) |
| `sim-240-12-disks` | 239 | 413 / 67 | 407 / 57 | 423 / 49 | **306 / 46** | 25% / 19% | 50 (63) |
| `sim-240-gentle-disks` | 239 | 413 / 67 | 407 / 57 | 423 / 49 | **305 / 46** | 25% / 19% | 49 (63) |
| `sim-240-1gbit` | 296 | 418 / 85 | 423 / 70 | 440 / 49 | **368 / 46** | 12% / 35% | 40 (47) |
| `sim-240-degraded` | 239 | 816 / 264 | 422 / 67 | 853 / 105 | **308 / 47** | 27% / 31% | 48 (458) |
| `sim-storm` | 79 | 105 / 84 | 106 / 83 | 123 / 71 | **97 / 61** | 8% / 26% | 34 (9.5) |
| `lab-night` | 78 | 93 / 31 | 92 / 24 | 93 / 23 | **89 / 28** | 4% / -19% | 46 (13.7) |
| `lab-degraded` | 46 | 190 / 80 | 75 / 24 | 187 / 48 | **78 / 23** | -3% / 1% | 35 (56) |
| `flash` | 194 | 253 / 36 | 251 / 35 | 228 / 27 | **237 / 26** | 6% / 26% | 26 (12.7) |
| `tiny-jobs` | 28 | 30 / 6.5 | 29 / 5.9 | 29 / 5.7 | **29 / 5.6** | 2% / 6% | 6.4 (3.5) |
| `early-reducers` | 176 | 259 / 81 | 252 / 64 | 273 / 58 | **238 / 59** | 5% / 9% | 48 (35) |
| `small-rule-table` | 172 | 593 / 202 | 336 / 53 | 596 / 89 | **242 / 59** | 28% / -12% | 59 (279) |
| `slow-disks` | 231 | 601 / 109 | 630 / 101 | 332 / 51 | **349 / 57** | 42% / 44% | 65 (375) |
| `knee-2` | 202 | 286 / 67 | 245 / 53 | 225 / 41 | **231 / 48** | 6% / 9% | 53 (107) |
| `knee-8` | 150 | 192 / 45 | 187 / 41 | 204 / 31 | **191 / 31** | -2% / 23% | 46 (24) |
| `few-slots` | 291 | 373 / 104 | 355 / 88 | 388 / 75 | **342 / 83** | 4% / 6% | 50 (80) |
| `shifting-load` | 164 | 303 / 101 | 214 / 53 | 275 / 66 | **202 / 42** | 6% / 20% | 46 (61) |

Most of the gain on `slow-disks` is that limit's doing: a queue without it has ended that night as soon as Foreflow.

## Where it gains little

- **One hot disk.** On `sim-240`, `sim-240-2-disks` and `lab-night` a single disk is busy for most of the night under any
  policy, so only job times improve much. Striping each host's disks helps more there.
- **Tiny jobs** spend their time computing.
- **`varys` ends `flash`, `slow-disks` and `knee-2` 3% to 5% sooner**, and has a shorter mean job on seven of the 18 nights.
- **`local-adaptive` ends `knee-8` and `lab-degraded` 2% to 4% sooner**, and has a shorter mean job on `lab-night` and `small-rule-table`.
- **Waits can be longer than under `local`** where that has no long queue, as on `flash`. A large job's fetch may give way to
  smaller jobs for 46 s.

The bound is out of reach, because it lets the busiest disk work from time 0. Most of that disk's work belongs to jobs that are
submitted later, or that wait for other jobs.

## Limits of the model

- One stream can take a disk's whole rate, and only shuffle reads use disks. Real disks also serve map input, spills and
  output.
- Links share perfectly, with strict priority and no loss.
- A reducer takes bytes as fast as they come, and tasks are pinned to hosts.

See also [the simulator](../../../docs/lab/simulator.md).
