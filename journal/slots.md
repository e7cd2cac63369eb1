# Slots on the critical path

With history, Harrow's night ended only 3.3% sooner after one night, and 0.4% after three (3,897 s against 3,912). We printed the chain
that ended last. On three of the four nights that we looked at, it ran through a job of 88 reducers that needs 50 s and took over 1,000.
With history it was first in the order, to no effect. Its reducers were waiting for slots, first come, first served, behind reducers of jobs that were last.

## Seeing the queues

A reducer that waits leaves no trace on its host. But when a reducer starts there, every shuffle that was launched before its own has been
served on that host. That gives each host a **lag**, the age of its queue, and gives each urgent shuffle the hosts on which it may still wait.

**Full is not queued.** The first version took hosts that run equally many reducers to be full. On a night with slots to spare it then gave other jobs'
reducers the critical job's rank, and history lost most of its gain: 89 s, against 98 s with none, where `LearnedNightsTest` wants under 79. The rule now acts only
within three minutes of seeing a reducer start late.

## Harrow

One night that the final figures do not use, after the same three nights of history. Each row is one run, and runs differ by 1 to 2% by chance.

| | Makespan | Mean job | Longest wait |
|---|---|---|---|
| No history | 3,912 | 657 | 56 |
| History, as before | 3,897 | 659 | 59 |
| One reducer hurried, and unbraked, where an urgent shuffle may wait | 3,699 | 617 | 60 |
| The warehouse rules below, and up to three hurried by lag | 3,476 | 602 | 55 |
| Both, unbraked | 3,447 | 592 | **111** |
| **Both, with three hurried for an urgent shuffle, and brakes kept** | 3,417 | 593 | 54 |
| Both, unbraked, and a critical shuffle is braked only for its own queues, and others 30 s sooner | 3,454 | 642 | 109 |
| Both, unbraked, and others yield the disks that a critical shuffle needs | 3,395 | 567 | 93 |
| The same, with other thresholds | 3,445 | 569 | 77 |
| By lag alone, up to four, and others yield those disks | 3,432 | 596 | 58 |

The prototype lifted the brake from these reducers. That earns nothing here, and takes waits to the edge of Spark's timeout: three of each
host's eight reducers may be hurried at the peak, so the brake no longer holds. Hurrying all eight on a host, unbraked, gave 3,490 timeouts on a small night.
Yielding disks needs a second pass over every disk for a gain within the noise, so we left it out.

In our model a task is pinned to a host. Where a scheduler pools slots, every host has about the same lag, and the rule then frees slots everywhere.
We have not measured that.

**The small night misled us.** `experiments/foresight/small-harrow.py` keeps each host's load and the hottest reducers, and runs in two minutes.
On 24 of them these rules gained 1 to 3%, where Harrow gains 12%. Its blocks are three times larger, so that fetches wait 100 s under any rule.
We did not find out why it gains less. Six full nights side by side told us more than 200 small ones.

Its largest blocks are several GB, and take most of Spark's timeout to read. On eight such nights, three had timeouts with no history (63 in all) and three
with the final rules (323). That is not mended.

## Warehouse nights

238 runs of 48 nights drew every switch at random, and a linear fit gave each one's effect to about 0.4%. Negative is better.

| With history | Makespan | Mean job | Kept |
|---|---|---|---|
| A shuffle with time to spare brakes up to 15 s sooner | -1.1% | +2.1% | Yes |
| A reducer is long for the night by the time that its successors leave it | -1.0% | 0% | Yes |
| A disk is worth feeding only if it is busy for the whole night's length | -0.9% | -2.5% | Yes |
| A critical shuffle is never braked | -0.9% | +1.5% | No. Waits grew 6% |
| Weights twice as gentle | -0.6% | +3.3% | Yes |
| Hurrying by lag | -0.6% | -0.4% | Yes |
| Critical only with a tenth of the night after it | -0.6% | -0.8% | Yes. We had dropped this once, on twelve nights |
| The critical lift itself | -0.5% | +1.5% | Yes |
| Hurrying where an urgent shuffle may wait | +0.2% | -0.5% | For Harrow |
| Adding the present wait for slots to each later job's length | +0.3% | +1.5% | No |

Before these, stand-ins for renamed jobs took the gain from 6.9% to 7.4%. The first three rows, the gentler weights and the condition on the tail took it to 9.8%.

## What the limit on waits costs

On 24 warehouse nights with history, with the brake's thresholds moved along:

| A fetch is overdue after | Makespan | Mean job | Longest wait |
|---|---|---|---|
| 36 s | +0.9% | +3.0% | 70 s |
| **46 s** | | | 70 s |
| 60 s | -1.0% | -1.7% | 120 s |

It costs about 1%, and more would reach Spark's timeout. The limit matters because a disk with Q seconds queued must give Q of every 46 s to
fetches of any rank. That is why braking others sooner helps a critical job.

## Which old rules still earn

Each was taken away in turn, with no history. The other nights are eight of `scenarios/` on three seeds.

| Without | 24 warehouse nights: makespan, mean job | 24 others |
|---|---|---|
| The lift for a job's long reducers | +0.3%, +2.0% | |
| The lift for the night's long reducers | -0.5%, +0.2% | +0.9% (worst +9%), -0.1% |
| Feeders | -0.9%, -1.2% | +1.6% (worst +13%), -2.9% |
| Freeing one slot on full hosts (with history, in the fit above) | -0.3%, +2.5% | |

The warehouse nights alone would have retired two of them. All stay, and with history the two are now judged against the whole night.

## Nights that nothing was tuned on

At b07fd215, 30 warehouse nights ended 9.3% sooner, and Harrow's three 9.9, 2.0 and 10.8% sooner. We did not find out why the second gains so little.
The mean job on the warehouse nights is 17% longer than with no history, where we had hoped for no loss. The gentler weights and the earlier brake account for about five points of that.

## Harrow in the earlier simulator

[Later figures](earlier-figures/simulated.md#2400-hosts) replace these.

`scenarios/sim-harrow.yaml` is varied in the same way. These figures are of commit b07fd215, whose simulator read ahead sooner than a real agent
can, and had no limit on holds. Three fourth nights share one history. Because each night [takes long to
simulate](earlier-figures/0.3/simulator.md#speed), the three earlier ones ran side by side, each with no history of its own, and at commit b54f342a.

| Night | No history | After three nights | Mean job, without and with | The forecast's worst error from half way |
|---|---|---|---|---|
| 3 | 3,773 s | 3,399 s | 646 s, 570 s | 3.6% |
| 4 | 3,936 s | 3,859 s | 639 s, 573 s | 1.5% |
| 5 | 3,802 s | 3,391 s | 641 s, 573 s | 11.5% |

That is 7.6% sooner, and no fetch timed out. Putting critical jobs first gains under 1% by itself here, because they wait for task slots. With 16 GB
for each agent, night 3 took 3,284 s with history and 5,115 s under `local`, or 1.56 times as long. That pair ran on an earlier build, close to commit 4edca289.
