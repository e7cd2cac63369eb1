# Speed and accuracy of the simulator

## Speed

    ./foreflow simulate scenarios/NAME.yaml --policy POLICY

These are single runs under `foreflow` on an AMD EPYC, at commit ad1ca740, with one thread. They shared a machine of 32 vCPUs with other work.

| Scenario | Fetches | Time | Processor time |
|---|---|---|---|
| `sim-240` | 0.5 million | 44 s | 57 s |
| `waves-a` | 1.9 million | 113 s | 118 s |
| `sim-240-small-blocks` | 12 million | 129 s | 143 s |

`sim-harrow` has 90 times the fetches of the first.
The simulator is bound by cache misses. The same run can take twice as long beside other programs, even with cores to spare.

## Against exact solutions

`FlowNetworkTest` solves random cases of 40 flows by plain progressive filling at every event. Over 40 such cases, with flows
that last about 1.5 s, the mean absolute error in a flow's end was:

| `--tolerance` | Collapsing disks and links | Three priority classes |
|---|---|---|
| 1 ms, the default | 3.2 ms | 3.5 ms |
| 0.1 ms | 0.36 ms | 0.37 ms |
| 0.01 ms | 0.035 ms | 0.037 ms |

## Against real processes

[The replayed nights](replay.md) have simulated makespans beside the real ones. The simulator has no round trips, no cold JVMs and no
limit from processors, so it is most hopeful about nights of very small blocks.

## Against a real night

`sim-warehouse` is [the warehouse night](../../../docs/performance/night.md) on [whole hosts](../../../docs/lab/scenarios.md#whole-hosts).

    ./foreflow simulate scenarios/sim-warehouse.yaml --policy stock,foreflow

Real figures are the medians of three runs of `night-2` on one machine, at commit b258e1ab. Simulated ones have the jobs of `night-1`, and are the means of seeds 1 to 3 at commit ad1ca740.

| | Direct, real | Simulated | Foreflow, real | Simulated |
|---|---|---|---|---|
| Makespan, s | 156 | 159, or 2% more | 134 | 140, or 5% more |
| Mean job, s | 41 | 45 | 36 | 39 |
| Tiny jobs, s | 5.2 | 6.3 | 4.2 | 5.2 |
| Read, GB | 39.9 | 41.2 | 37.3 | 42.2 |
| Written, GB | 35.8 | 35.1 | 36.0 | 35.5 |
| A disk seeks for, s | 50 | 65 | 31 | 41 |

It overstates seeking by a third, and its short reads were [counted on a real night](../../whole-hosts.md). **Do not choose an order of applications by it:** it
[underrates what shuffles lose](../../delays-of-applications.md) when they crowd the page cache together.

| In the scenario | Source |
|---|---|
| The disk, `read_ahead`, `drop_behind`, `replicas`, `cores`, slots | The rig's settings for direct Spark |
| `memory`, `agent_size` | The measured page cache without the agent, and what it lost with it |
| `agent_memory` | The measured cache that was neither active nor dirty |
| Jobs | One direct run's sizes and processor times, as `lab/simulator/night_scenario.py < results.jsonl` prints them |
| `nic` | A guess |

## What the approximations change

The simulator has [two approximations](../../../docs/lab/simulator.md#how-it-works), a tolerance and zones. In [earlier runs](../simulated.md#what-the-approximations-change) they moved makespans by up to 3%.
