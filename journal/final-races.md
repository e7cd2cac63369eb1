# The final races of 0.4.0

**Problem.** The manual's figures were of an earlier commit. `bad-night` had never been run in pairs on an idle machine, and [single runs](racing-the-steering.md#each-part-by-itself) had shown no gain from steering around disks.

All runs are of [the site's night](site-night.md) on one virtual machine of 32 cores that ran nothing else, with the contenders in turn. Times are in seconds. No job failed, and every answer was right.
Each series had a fresh machine for an hour at most. **Stolen** is how long the machine's 32 processors waited for their host's, in all, during one pair of nights. A pair has 15,000 to 25,000 processor seconds.

## The final race

Commit d772cccc, on seed 131, which was fresh. [The manual](../docs/performance/night.md) has the other figures of each run. The pairs are in the order in which they ran.

| Conditions | Makespan: Spark alone | Foreflow | Gain | A host's disks sought for | Stolen | The spindles were late under |
|---|---|---|---|---|---|---|
| `healthy` | 165.3 | 131.3 | 1.26 | 161 and 82 | 11 | |
| `slow-disk` | 173.6 | 131.8 | 1.32 | 144 and 74 | 2 | |
| `slow-disk` | 204.3 | 130.7 | 1.56 | 168 and 76 | 2 | |
| `healthy` | 167.5 | 133.3 | 1.26 | 171 and 87 | 3 | |
| `slow-disk` | 212.3 | 141.7 | 1.50 | 170 and 86 | 45 | Foreflow |
| `healthy` | 166.3 | 142.5 | 1.17 | 165 and 85 | 30 | Both |

**The medians gain 1.25 and 1.55 times, and the aim was 2.** On this seed the slow disk costs Foreflow nothing that can be measured, and Spark alone 4 to 28% over its healthy median.
The machine was slower in the last two pairs: Foreflow's tasks took 38 and 39 s of each core, against 32 to 35 before. No task failed. Six fetches failed under Spark alone, and none under Foreflow.

These are Foreflow's median runs. [The benchmark](../lab/real-kernel/README.md#where-the-time-goes) explains the columns.

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|**`healthy`**, for a limit of 54|0|132/132/133|82/113/133|79/62/70/14|33/34/12/13/6|training_set 6|
|clicks_clean 1|4|18/19/19|11/16/19|73/83/98/0|17/76/0/0/5|worker0, 5 s: slow table read|
|clicks_clean 2|19|47/48/49|33/46/49|88/80/87/24|28/0/45/25/0|worker5, 2 s: began last|
|sessions 2|51|75/76/76|66/74/76|82/71/84/12|7/84/0/0/7|worker2, 3 s: began last|
|sessions 3|76|93/93/93|86/92/93|80/52/75/20|28/0/13/57/0|worker3, 1 s: began last|
|training_set 5|111|124/124/125|123/124/125|42/55/75/12|6/82/0/0/12|worker0, 3 s: slow table read|
|**`slow-disk`**, for a limit of 55|0|131/131/131|82/109/131|77/59/63/14|30/35/11/17/5|training_set 6|
|clicks_clean 1|4|19/22/23|12/18/23|74/81/96/1|14/78/0/0/6|worker4, 2 s: run again|
|clicks_clean 2|23|53/54/54|42/51/54|76/78/92/25|17/0/39/44/0|worker5, 3 s: began last|
|sessions 2|56|77/77/78|67/76/78|75/74/91/14|7/84/0/0/7|worker3, 3 s: began last|
|sessions 3|78|92/92/92|86/91/92|90/28/63/20|34/0/20/45/0|worker3, 0 s: began last|
|training_set 5|111|123/124/124|118/122/124|33/54/98/9|7/88/0/0/4|worker0, 3 s: began last|

In the healthy run the tails of the chain's 16 stages took 11 s, and the gaps between them 10. A core was busy for 96 s, of which the tasks had 35, the JIT compilers 30 and the agent 6.
So the cores are now busier than the disks, and the longest wait of tasks is still for tables.

## Does steering around disks gain by itself?

`slow-disk` at 0e028c79, on seed 113, which was fresh. `foreflow+agent.steer=[]` still schedules the disks and chooses paths. The hour ended before a third pair.

| | Not steered | Steered |
|---|---|---|
| Makespan | 153.7, 194.9 | 149.3, 141.9 |
| Mean job | 34.1, 50.1 | 37.5, 31.0 |
| Tiny jobs | 6.4, 9.6 | 6.3, 4.5 |
| A fetch, at the 99th percentile | 1.7, 3.6 | 1.0, 1.7 |
| The slowest fetch | 41, 28 | 11, 30 |
| Fetches that failed, with no task failing | 0, 16 | 0, 1 |
| A host's disks sought for | 82, 157 | 77, 76 |

Stolen: 892, which includes making the tables, and 300.

Steering won both pairs, by 3% and 37%. The earlier single run with no steering took 143, so unsteered nights have taken 143, 154 and 195, on two seeds. **Two pairs do not give the size of the gain.**
They suggest that steering prevents some bad nights, and adds little to a lucky one.

## The bad night

The same commit, seed and machine. The hour ended during Foreflow's third run.

| | Spark alone | Foreflow |
|---|---|---|
| Makespan | 314.7, 339.2, 366.4 | 247.1, 249.4 |
| Mean job | 79.7, 88.0, 91.4 | 50.7, 57.2 |
| Tiny jobs | 8.0, 4.8, 4.9 | 4.9, 6.1 |
| A fetch, at the 99th percentile | 7.9, 8.5, 10.9 | 2.1, 3.3 |
| The slowest fetch | 56, 68, 61 | 10, 28 |
| Tasks that failed and were run again | 61, 61, 53 | 52, 40 |
| A host's disks sought for | 223, 237, 240 | 131, 147 |

Stolen: 957, 697 and, with the third pair cut short, 133. **Foreflow's second run is not valid:** a worker's memory was more than 10% off its allowance, and we did not keep the samples that say which way.

These are Foreflow's first run, and the rival's third.

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|**Foreflow**|0|246/246/246|148/210/246|56/46/63/11|22/33/18/21/5|training_set 6|
|clicks_clean 1|4|23/24/42|13/22/42|62/84/98/4|9/88/0/0/3|worker5, 20 s: run again|
|clicks_clean 2|42|62/86/87|55/62/87|64/80/100/20|12/0/31/55/0|worker3, 28 s: slow table write|
|clicks_clean 4|114|137/137/137|130/136/137|66/54/87/15|14/0/35/50/0|worker5, 2 s: began last|
|sessions 2|140|159/161/161|152/158/161|78/53/75/12|21/65/0/0/10|worker2, 3 s: began last|
|sessions 3|161|180/181/181|170/179/181|78/33/63/11|34/0/33/31/0|worker0, 1 s: began last|
|**Spark alone**|0|365/366/366|246/310/366|26/45/79/8|7/20/10/59/3|training_set 6|
|clicks_clean 2|27|77/79/82|57/77/82|27/51/100/7|1/0/6/93/0|worker5, 54 s: slow shuffle read|
|clicks_clean 4|96|222/229/233|165/215/233|18/41/96/9|2/0/19/79/0|worker3, 18 s: slow table write|
|sessions 2|234|261/263/265|250/261/265|30/61/87/9|3/89/0/0/8|worker5, 6 s: slow table read|
|sessions 3|265|294/295/295|281/291/295|25/46/60/9|7/0/11/83/0|worker2, 1 s: run again|
|training_set 6|341|365/366/366|354/363/366|14/13/25/11|5/0/11/83/0|worker5, 3 s: began last|

In both of Foreflow's runs, [the crash](what-a-crash-costs.md) at 60 s held one task for 28 s in a write to HDFS, and the stage that it broke began again only at 113 or 114 s.

## Spreading a shuffle evenly over a host's disks

`healthy` on seed 61 took 139.4 and 138.7 at 740efdd5, and 135.3 and 140.2 with [that patch](even-outputs.md), so it was dropped. In the run of 138.7 the spindles were late. Stolen: 62 and 14.

## The figures that these replace

Commit 3290fec0, on seed 97. The seeds differ, so these do not say what the later commits gained.

| | Spark alone | Foreflow | Gain |
|---|---|---|---|
| **`healthy`**: makespan | 162.7, 158.6, 166.9 | 139.2, 136.4, 138.8 | **1.17** |
| Mean job | 44.5, 40.1, 43.6 | 34.7, 33.6, 34.7 | 1.26 |
| Tiny jobs | 7.1, 5.4, 6.1 | 5.3, 5.1, 5.4 | 1.15 |
| A fetch, at the 99th percentile | 3.1, 4.7, 4.0 | 1.0, 1.5, 1.3 | 3.2 |
| **`slow-disk`**: makespan | 188.5, 234.1, 196.7 | 149.1, 141.6, 154.1 | **1.32** |
| Mean job | 44.9, 59.2, 47.3 | 35.4, 35.5, 37.6 | 1.33 |
| Tiny jobs | 6.6, 4.7, 6.8 | 5.0, 4.3, 3.9 | 1.53 |
| A fetch, at the 99th percentile | 5.0, 6.8, 5.2 | 2.1, 1.7, 1.8 | 2.9 |
| The slowest fetch | 38, 107, 59 | 13, 26, 42 | |

On separate machines and seed 61, one `bad-night` had taken 357 for Spark alone and 266 under Foreflow.

## What was not measured

- **The first version, 763686c, can run this night, but was not raced**: twelve nights fill an hour, and we had no more time. [Its launcher](../experiments/first-agent/README.md) must first remove `marks` from the topology, which that commit refuses.
  With that change and `+topology.marks=none` it finished a small night on two hosts of a busy machine, whose time means nothing. On [one SQL job](earlier-figures/0.3/real-kernel.md#results) it took 169 s, and Spark alone 60.
- [Keeping the write cache out of a disk's cost](one-measure-of-a-disk.md#the-write-cache) is in the final race, but was not raced against the commit before it.
- `nothing-to-gain`, `weak-uplink` and the flat night were not run again. The manual gives their commits or sources.
