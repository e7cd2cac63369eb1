# What the bug fixes cost

Each figure is of an otherwise idle virtual machine of 32 AMD EPYC cores. The two commits ran in turn, three times each, and every run is listed.
[Each bug's entry](bugs/README.md) has the costs in availability and formats.

| | 9b87c53a | 446ec484 |
|---|---|---|
| `demo --policy foreflow`, makespan in s | 12.2, 11.7, 12.0 | 12.2, 12.0, 12.3 |
| `bench datapath --each 2s`, with BBR: 8 MB blocks, GB/s | 1.37, 1.49, 1.44 | 1.57, 1.47, 1.13 |
| The same, p50 in ms | 255, 221, 232 | 156, 178, 215 |
| The same, p99 in ms | 537, 742, 992 | **1,681, 2,115, 2,088** |
| 100 kB blocks, GB/s | 1.35, 1.47, 1.29 | 1.54, 1.38, 1.28 |
| 10 kB blocks, thousands a second | 68, 55, 66 | 72, 72, 75 |
| One fetch at a time, median in ms | 0.64, 0.62, 0.64 | 0.59, 0.67, 0.63 |

The demo and the rates are level. The p99 of 8 MB blocks seemed to have doubled or trebled, but more runs, on a very busy machine, showed the same spread at both commits:

| p99 in ms, sorted | 9b87c53a | 23aa6e85, with a fix to Spark's catalog |
|---|---|---|
| `--load bulk --each 2s` | 487, 737, 1,042, 1,701, 1,998, 2,141 | 525, 529, 649, 687, 902, 932, 1,430, 2,114, 2,173 |
| `--each 3s` | 601, 817, 1,045, 1,097, 1,169, 1,685, 1,908, 2,345, 3,246 | 575, 608, 803, 901, 1,856, 2,842 |

A run has under a hundred requests, so its p99 is its slowest. In some runs of either commit, one of the eight connections gets under a tenth of the others' rate. `ss` showed that the kernel had
left its window from the service at about 94 kB, where the others had megabytes, and that the window was full. So the scheduler was not holding it. Most likely a saturated agent
gives each connection one window a turn. Why that window does not grow was not found out.

With `read_ahead: false`, small blocks from several fast disks come at a third of their old rate. That is [the price of a fix](bugs/hung-disk-locks-a-healthy-one.md).

A night on kernel routers took three times as long for a while, through [a mistake in one fix](bugs/kept-connection-drops-packets.md). With that mended, `routers-weak`
took 25.6, 25.4 and 26.4 s against 26.1, 26.0 and 26.8. The table is from before that. At 23c576fd the demo took 12.1, 12.4 and 12.0 s, against 12.6, 12.2 and 12.0.

The later fixes showed no clear cost, on the same kind of machine:

| | Before | After |
|---|---|---|
| 9b87c53a and 5aaa9031: `demo --policy foreflow`, makespan in s | 12.4, 12.4, 12.3 | 11.9, 12.2, 12.0 |
| `routers-weak` with `--fabric kernel --seed 11`, in s | 26.2, 26.3, 27.0 | 24.7, 25.7, 26.3 |
| `routers-dead-links` likewise, in s | 47.4, 47.5, 50.8 | 44.8, 53.5, 52.2 |
| Its longest wait for a fetch, in ms | 301, 401, 243 | 280, 247, 428 |
| 23aa6e85 and 842366e1: `bench storm --repeat 10`, p99 in ms | 65, 46, 46 | 45, 50, 46 |
| `bench datapath --load bulk --each 3s`, nine rounds, in GB/s | 1.34 to 1.59 | 1.40 to 1.68 |

The median of `routers-dead-links` is 10% higher, which three runs cannot tell from chance.

**By d62630ae, `routers-dead-links` was slower:** its median was 23% above that of c9cb9679, through [a mistake in 9b7b8092](bugs/repaired-link-stays-idle.md).
With that mended, it took 50.6, 48.1, 48.8 and 58.3 s. The other two are level. No job failed, and no fetch on the routers was retried.

| | Before | d62630ae |
|---|---|---|
| 9b87c53a: `demo --policy foreflow`, makespan in s | 12.4, 11.9, 11.8 | 12.4, 12.1, 11.7 |
| c9cb9679: `routers-weak` with `--fabric kernel --seed 11`, in s | 26.0, 24.8, 26.0 | 26.0, 25.7, 26.3 |
| `routers-dead-links` likewise, in s | 50.1, 48.4, 47.5 | **69.4, 57.1, 59.5** |
| Its longest wait for a fetch, in ms | 1,162, 457, 1,225 | 495, 541, 1,168 |

[Making replays yield](bugs/lapses-feed-on-replays.md) has no clear cost in an ordinary failover, and the large one was faster in each run. Nothing was lost, and fallback took 154 to 161 ms.

| | 8b85fa57 | af82d1c2 |
|---|---|---|
| `bench storm --repeat 10 --fault kill`: all placed again after, ms | 502, 527, 483 | 515, 530, 509 |
| p99 in ms, the struck storm included | 485, 519, 473 | 483, 485, 508 |
| Lapses | 2,464 in each | 2,464 in each |
| [The large failover](earlier-figures/storm-before-warm-failover.md#a-large-failover): all placed again after, ms | 1,548, 2,001, 3,127 | 1,512, 1,372, 1,472 |
| p99 in ms | 815, 473, 497 | 433, 324, 504 |
| Lapses | 4,104, 4,188, 4,473 | 3,193, 2,716, 3,612 |

Storms on 10,000 hosts were not run again.

At 0f096123, `demo --policy foreflow` took 12.5, 12.6 and 12.3 s, against 12.9, 12.3 and 12.8 s at 9b87c53a.

Storms are in [the entry for the large failover](bugs/k11-large-failover-takes-seconds.md), and the simulated figures in [the manual](../docs/performance.md). The benchmark on
real kernels needs separate machines, and was not run again, though the scheduler's policy for the page cache has changed.
