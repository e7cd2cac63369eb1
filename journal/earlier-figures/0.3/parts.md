# What each part earns

This page shows how much longer a simulated night takes when one part of Foreflow is turned off and the rest stay on. Each cell
gives the **makespan and then the mean job time**, in one run of seed 1 at commit ad1ca740. The parts depend on each other, so the figures do not add up.

| Part turned off | `sim-240` | `sim-240-1gbit` | `sim-240-degraded` | `waves-c` | `fast-25g` | `fast-100g` | `fast-40g-weak` |
|---|---|---|---|---|---|---|---|
| None, in seconds | 474 / 68 | 368 / 46 | 308 / 47 | 385 / 111 | 165 / 63 | 53 / 28 | 55 / 16 |
| The controller | +1% / +11% | +20% / +98% | +155% / +462% | +8% / +6% | +29% / +60% | +17% / +38% | +171% / +201% |
| Prediction | -4% / +54% | +10% / +83% | +31% / +59% | -3% / +6% | +11% / +5% | -1% / 0% | +12% / -3% |
| Assignments and advice on reading ahead | -1% / -1% | 0% / 0% | +11% / +2% | +6% / +7% | +6% / +9% | +7% / +7% | +7% / +11% |
| Paths | -1% / 0% | -1% / 0% | +133% / +332% | 0% / -1% | +9% / +15% | +3% / +4% | +158% / +162% |

`sim-240` has 240 hosts with spinning disks. Its two variants have slow NICs, and three uplinks at a quarter of their rate. `waves-c` has many
waves of reducers and small blocks. The `fast-*` nights have flash disks, fast NICs and blocks of about a gigabyte, and one of them has three weak uplinks.

Differences of up to about 4% are noise. [Earlier runs](../simulated.md#what-each-part-earns) also cover 2,400 hosts, and the classes on links.

- **What assignments earn by themselves has not been measured.** Their switch also turns off the controller's advice on reading ahead: the
  widths and turns of gangs, and which stages are urgent. Together they earn little on an ordinary night of large blocks, such as `sim-240`, and
  nothing where NICs set the pace. They earn most where uplinks are weak.
- **Paths earn nothing on a healthy fabric with many slow flows.** They earn some with [a few fast flows](../../../docs/internals/planning.md#paths), and
  more than halve a night with weak uplinks. The gain for fast flows on a healthy fabric is a simulated one. On Linux routers it could not be told from noise.

## Method

| Part | How it was turned off | What is left |
|---|---|---|
| The controller | An event kills all controllers at the start | Each host schedules its own disks, and switches hash |
| Prediction | `--scheduler announce=arrivals` | The controller hears of a fetch only when its request arrives |
| Assignments and advice on reading ahead | `--scheduler assignments=false` | Hosts follow the standing plan, which has an order, classes and spine weights. They ignore what the controller says of single transfers and of reading ahead |
| Paths | `--planner paths=false` | Switches hash |

    SEEDS=1 experiments/simulated-figures/measure.py out parts

Every run delivered all of its bytes, and no job failed.
