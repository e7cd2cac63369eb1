# Letting whole applications give way

**Problem.** With two nights of history, [the warehouse night](warehouse-night.md) was to end 10% sooner than with agents alone. The controller ordered only shuffles, while tasks wait longest for tables, and
[a strict order loses](order-of-applications.md).

**Decision.** We built a softer order, raced it at full size, and **took it out again**: it gained nothing, and once lost 17%. It is [a patch](../experiments/order-of-applications). The aim is missed.

## The design

A disk serves its reads by their due times. The plan added a **delay** of up to 3 s to those of a large application whose chain was shorter than that of one with more waiting for it.
A chain was the application's usual time, by the share of its shuffles' bytes that was left and times 0.6, plus the longest chain that usually starts after its end.

| To tell a scan's application | Judgement |
|---|---|
| The HDFS client's name | Random for Spark |
| The owner of a local socket | Needs leave to trace other users' processes. Not built |
| **The executor's log** | `Reading File path` ends with the file's length, which agrees with its last block's in 20 bits. On two real workers nearly every long read was traced. One or two a night went to another application that had just opened the same file |

## In the simulator

[The simulator](whole-hosts.md#running-the-agents-own-order) runs the agent's order. Cells are makespan / mean job in seconds, over three or four seeds. The **deep night** has a chain of three applications, and a backfill beside it.

| | The night | The deep night |
|---|---|---|
| Agents alone | 138.7 / 38.3 | 216 / 52.2 |
| A controller with no history | 140.0 / 38.4 | 215 / 50.9 |
| History, for shuffles only | 136.9 / 38.2 | 215 / 52.6 |
| Delays of up to 2 s | 136.1 / 38.0 | 192 / 53.5 |
| Of 3.5 s | 135.3 / 38.3 | 186 / 53.3 |
| Of 7 s | 136.1 / 37.9 | 185 / 54.1 |
| 2 s, and delayed shuffles go last at the gates | 137.3 / 38.1 | 191 / 53.7 |
| 2 s, with no factor of 0.6 | 137.6 / 38.5 | |
| 2 s, and undelayed applications get ten times the share of the cores | 137.0 / 38.2 | |
| `ads` always waits 2 s | 135.6 / 38.0 | |
| That, and it has a tenth of the share of the cores | 144.3 / 38.6 | |

No order shortened the mean job by over 2%, so order cannot bring it from 1.13 to 1.5 times the rival's speed. Priority on the cores was not built for real hosts, and nor was loading the next job's tables.

**The deep night is the fourth shape that we tried**, and the only one that passed 10%. With the reports after `marts` delays gained 3%. With `sales` after `clicks` they gained 6%, or 3% if the reports had an application of their own.
An application with three slots a host uses about half of the disks, so two others hardly slow it. The backfill made the difference.

## On real Spark

Two workers on a busy machine seemed to agree. The deep night took 171, 160 and 165 s with no delays, 159 s with 2 s and 149 s with 3 s. So we landed it before the full-size race, which was a mistake.

That race had six workers on one idle machine, and seed 3, on which nothing was tuned. The delays were of 3 s, and delayed shuffles went last at the gates. Every answer was right. Rows are in the order in which they ran, and times are in seconds.

| Work | Contender | Makespan | Mean job | Tiny jobs | `clicks` ends | `ads` ends | A disk is busy | Of that, seeking | Read, GB |
|---|---|---|---|---|---|---|---|---|---|
| `night-3` | `alone` | 143.2 | 35.4 | 3.8 | 106 | 123 | 114 | 34 | 35.9 |
| | `learned` | 141.0 | 36.7 | 3.4 | 91 | 137 | 119 | 38 | 37.4 |
| `deep-night-3` | `learned` | 191.7 | 45.8 | 3.7 | 118 | 159 | 159 | 58 | 47.1 |
| | `alone` | 190.3 | 42.7 | 3.7 | 123 | 145 | 148 | 48 | 45.9 |
| `night-3` | `alone` | 139.3 | 35.3 | 4.2 | 100 | 121 | 114 | 35 | 34.4 |
| | `learned` | **163.4** | 42.0 | 3.4 | 87 | 163 | 136 | 53 | 38.8 |

The first `learned` knew two nights of seed 1 from an older build, and the last knew one of those and the first. The deep one knew one night, which had taken 212.5 s on another machine and build.

- **The delays did what they were meant to.** `marts` began 14 s sooner.
- **But that only moved the crowd.** `training_set` takes 19 s when it has the disks and the page cache to itself. Beside what was left of `ads` it took 32 and 52 s. In the worse run three jobs with shuffles of 3 GB ran to the end together, in a cache of
  about 3 GB, and the disks sought for 18 s more. We infer that the idle tail is what lets the last shuffle stay cached.
- **On the deep night the wrong application waited.** `backfill` had ended before `sales` began, so it counted as a possible predecessor and was never delayed. In the simulator it had ended 3 to 7 s after. So this run does not show what
  delaying it would gain.
- **The simulator misled.** Its seeks did not grow with the delays.

**What is left to gain.** With agents alone the disks are busy for 114 of 141 s, so a perfect packing at no cost would gain 19%. We have not shown a bound under 10%. But `ads` ends only 19 s before the night does, so
trading its time for the chain's second for second gives 7%.

The next try should count the cache as the scarce thing: let an application finish a live shuffle, and delay only the scans that would begin another. With the delays gone, `learned` orders shuffles alone, and has not run at full size.

## Harrow

Harrow's bound is a chain, which a first night cannot see. Seed 2 took 3,965 s, or 1.54 times its bound. A run of seed 1 on that history was killed before its end, so there is no new figure. The aim of 1.15 is still missed on a first night.
