# The site's night on 32 hosts

## The question

Real Spark had never had more than six workers with the hook, and one slow disk in 18 overstates a real fleet. One machine of 32 cores holds no more, so this needs separate machines.
With 32 hosts and one slow disk in 96, does that disk still set the pace? Does Foreflow's gain hold as blocks shrink? Does the night end with right answers if the controllers' leader and a host are killed?

And at the release's commit: does the gain hold on a seed that was never tuned on, three times in turn, healthy and with the slow disk?

## On a fresh seed

**The gain holds: 1.38 times as soon when healthy, and 1.65 with the slow disk, of which only two pairs can be used.** This is seed 211, which was never tuned on, and commit d772cccc.
Spark alone went first, and the two took turns. Each condition had 33 machines of its own, so compare only within one. Other tenants took 5 to 7% of the workers' processor time. Times are in seconds.

| | Makespan: Spark alone | Foreflow | Times as soon | Mean job: Spark alone | Foreflow | Tiny jobs: Spark alone | Foreflow | Failed tasks: Spark alone | Foreflow |
|---|---|---|---|---|---|---|---|---|---|
| Healthy, 1 | 250.6 | 181.2 | 1.38 | 62.9 | 42.3 | 6.1 | **8.4** | 0 | 0 |
| Healthy, 2 | 256.9 | 181.1 | 1.42 | 61.6 | 43.3 | 7.8 | **8.0** | 0 | 0 |
| Healthy, 3 | 237.5 | 176.0 | 1.35 | 57.8 | 40.9 | 9.1 | 7.7 | 0 | 0 |
| One slow disk, 1 | 345.0 | 189.2 | 1.82 | 87.2 | 42.4 | 8.6 | 8.1 | 0 | **1** |
| One slow disk, 2 | 308.8 | 207.6 | 1.49 | 75.4 | 47.0 | 7.3 | 6.1 | 4 | 0 |
| One slow disk, 3, with a starved master | 499.3 | **Unfinished at 277** | | 123.4 | | 7.8 | | 4 | |

| Fetches | Slowest 1%: Spark alone | Foreflow | Slowest: Spark alone | Foreflow |
|---|---|---|---|---|
| Healthy | 2.8, 3.3, 3.1 | 1.1, 1.3, 1.2 | 89, 74, 57 | 9, 9, 11 |
| One slow disk | 2.7, 3.2, 2.7 | 1.1, 1.2 | 157, 94, 188 | 42, 31 |

No job failed, and all 30 answers were the same in the eleven nights that ended. On each set of machines the first night of Spark alone gave the answers, and the two sets agreed.

- **The third pair with the slow disk shows nothing about the gain.** The hypervisor withheld 41% of the master's processor time over its life, and 25 threads wanted its 8 cores at the end. We did not record when that began.
  Tables took up to 51 s to commit under Spark alone, and 35, 49 and about 100 under Foreflow. The controllers, on that machine, handed leadership on four times.
  Foreflow's night was still running when our time on the machines ran out, so its answers were not checked. Its drivers had logged no failed task by 257 s.
- **A task failed again under Foreflow**, again in a window, when Spark's own memory manager refused it 16 kB. It succeeded when Spark ran it again.
  That is now two of Foreflow's ten finished nights in these tables, and none of Spark alone's eleven. The cause is still not proved.
- **Spark alone's failed tasks began with a failed fetch from the slow disk's host.**
- **Tiny jobs are no faster when healthy**: 8.0 s against 7.7 on average, which is less than the runs differ by.

The night with the leader and a host killed was not repeated. All that follows is of seed 61.

## On a tuned seed

**The gain grows as blocks shrink, and one slow disk in 96 still sets the pace of Spark alone for over a quarter of its night.** Times are in seconds, of seed 61, on which Foreflow has been tuned.
The first figure of each pair is from the round of e1d5d9b0, and the second from that of cc482710. The contenders took turns. There was time for two runs each, and not three.

| | Makespan: Spark alone | Foreflow | Times as soon | Mean job: Spark alone | Foreflow | Tiny jobs: Spark alone | Foreflow |
|---|---|---|---|---|---|---|---|
| Healthy | 242, 248 | 182, 173 | 1.33, 1.43 | 57, 60 | 44, 41 | 8.2, 8.9 | 7.7, 7.9 |
| One slow disk | 295, 280 | 216, 192 | 1.37, 1.46 | 73, 68 | 47, 42 | 6.4, 8.5 | **7.9**, 7.1 |
| That disk, and the leader and a host killed | 507 | 222 | 2.28 | 136 | 47 | 6.3 | 6.3 |

| Fetches | Slowest 1%: Spark alone | Foreflow | Slowest: Spark alone | Foreflow |
|---|---|---|---|---|
| Healthy | 2.8, 2.8 | 1.3, 1.6 | 50, 84 | 18, 13 |
| One slow disk | 3.0, 4.4 | 1.5, 1.6 | 63, 46 | 22, 25 |
| That disk, and the leader and a host killed | 2.7 | 1.6 | 237 | 11 |

No job failed, and every answer was the same in all twelve runs. The first run of Spark alone gave the answers to compare with, since no machine could hold this night in one process.

- **Smaller blocks hurt Spark alone more.** 63% of the shuffles' bytes are in blocks under 40 kB, against 14% on six hosts. A healthy host's disks sought for about 205 s without Foreflow and 105 with it.
  On six such machines that was 178 and 116 s, and one pair gained 1.09 times. Among 96 sound disks some always fall behind: Spark alone's slowest fetches came from sound ones in three runs.
- **The slow disk costs Spark alone 13 to 22%, and Foreflow 11 to 19%.** It was never idle from 20 to 100 or 120 s under Spark alone. Foreflow named it and no other, and gave it 0.7 GB of writes to its siblings' 2.3.
  It was still always busy from 20 to 80 or 100 s. We infer that it was serving what lay on it before it slowed. So at this size steering shortens that disk's queue, and does not remove it.
- **The 2.28 is one run, and mostly that disk's doing.** Under Spark alone it was never idle from 20 to 400 s, while the mean disk was 10 to 30% busy for most of that time. Its host had 57% of all fetches' time.
- **Losing the leader cost each agent 0.08 to 0.18 s without guidance.** All 33 had leases again at the end, with the crashed host's.
- **One task failed under Foreflow**, in the second healthy run, and succeeded when Spark ran it again. It was a window over one user's many clicks, which Spark's own memory manager refused 16 kB while the task held 168 MB.
  The hook takes nothing from that pool, so we infer that the night's skew at this scale caused it. No run of Spark alone showed it, so that is not proved.

## The method

Each host was a virtual machine with 6 cores of an AMD EPYC, of which Spark, HDFS and the agent had four. The master had 8, for five drivers, the NameNode and three controllers.
Other tenants took 3 to 5% of the workers' processor time, unevenly, and such machines differ in speed by up to a factor of two.

    benchmark.py --conditions 32-hosts-slow-disk --conditions 32-hosts --scale 32 --more-partitions 5.33 --tables-on-workers ...

Each host has as much data, memory and disk as on [the site's night](site-night.md), and tasks keep their sizes. So blocks are a fifth as large, and a night has 650,000 fetches and not 20,000.
**One switch joins the hosts, so no uplink is oversubscribed and no path is chosen.** The rival has the settings that were tuned on six hosts, and was not tuned again but for one below.

## What was tried first

| | Result |
|---|---|
| All routers on the master | Its one tunnel carries about 300 MB/s, which six hosts already fill. Now each router is kept by one host's machine. On three sets of seven machines Foreflow's healthy night then took 151, 176 and 190 s, against 136 on one idle machine |
| 32 hosts with 16 leaves and 16 spines | Spark alone 291 s, and Foreflow 260 (an earlier build, with 8 to 9% stolen). **Tiny jobs took 13.0 s under Foreflow, and 8.6 without.** A packet crossed up to four tunnels, whose one thread was 63% busy at 35 MB/s of small packets. So this measured the tunnels, though it showed that 32 reporters work |
| The rival's settings as they were | In that run a handshake with a busy host's shuffle service timed out after 30 s. Spark retries that only with `spark.shuffle.sasl.enableRetries`, so it made the host's shuffles again. Both contenders have had that setting since, on the command line |
| Tables and answers on the master | The tables are 38 GB, and the machines had 24. Each worker now makes and loads a share |
| Loading 96 files at once from each worker | Their reserved blocks filled the disks. Each now loads three |

## What stands in the way

Foreflow's healthy night is 2.8 times its limit of 63 s.

| | Measured |
|---|---|
| Processor time | A core is busy for 105 s. The agent's part is 10 s, against 8.5 on six such machines. With cores as short as in the run through routers, tiny jobs pay for it |
| Gaps between the chain's stages | 17 to 44 s, for either contender. We infer the commits of tables of thousands of files, which one driver thread renames. `mapreduce.fileoutputcommitter.algorithm.version=2` was not tried |
| Table reads | Three quarters and more of a map stage, with the disks 70 to 80% busy |

Two smaller things showed in the agents, and were left. Hooks let 1,000 to 6,500 blocks a night go unpaced because the agent's lease had lapsed, of about 7 million.
And a sound disk's estimated time for a block leapt to between 7 and 37 s in single looks, mostly when it was nearly idle. No sound disk was named for it.

## Where the time goes

These are the second round's tables, as [`report.py --time`](../lab/real-kernel/README.md#where-the-time-goes) prints them. One phase shows a disk over 100% busy, which is an error of the sampling.

### `32-hosts`, Spark alone

248 s for a limit of 63, the largest of: disks with no seek 63, tasks' processor time 33, uplinks 0, longest chain 29.
Read 183.0 GB, wrote 204.8; a host's disks sought for 207 s. Fetches: typical 0.02 s, slowest 1% from 2.8.

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|Night|0|245/246/246|165/219/246|44/53/74/8|12/23/6/52/4|training_set 6|
|clicks_clean 1|1|17/18/20|8/15/20|49/81/99/0|9/78/0/0/12|node52, 6 s: slow table read|
|clicks_clean 2|20|125/127/130|74/118/130|41/57/98/11|4/0/4/91/0|node58, 12 s: began last|
|sessions 2|134|156/157/158|147/155/158|42/61/91/8|5/85/0/0/10|node42, 3 s: began last|
|sessions 3|159|182/182/182|172/180/182|58/36/66/10|15/0/28/54/0|node47, 1 s: began last|
|training_set 6|229|245/246/246|235/245/246|40/26/77/20|11/0/10/77/0|node57, 2 s: began last|

The longest of the 16 stages in the chain that ended the night. All their tails took 29 s, and the gaps between them 20.
A core was busy 98 s: tasks 33.8, JIT 29.8, shuffle service 7.7, executors' I/O 7.2, kernel's threads 6.8, rig 5.9, DataNode 5.3, collector 2.6. System calls are 14 of those. The master was 28% busy.

### `32-hosts`, Foreflow

173 s for a limit of 63, the largest of: disks with no seek 63, tasks' processor time 33, uplinks 0, longest chain 29.
Read 176.4 GB, wrote 187.5; a host's disks sought for 106 s. Fetches: typical 0.03 s, slowest 1% from 1.6.
FAULTS: tasks failed

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|Night|0|170/170/171|106/151/171|66/54/65/12|23/27/10/32/6|training_set 6|
|clicks_clean 1|1|15/17/18|7/14/18|60/82/127/0|10/78/0/0/10|node54, 6 s: slow table read|
|clicks_clean 2|18|67/68/71|46/63/71|74/71/92/19|12/0/13/74/0|node55, 8 s: slow shuffle read|
|sessions 2|76|98/99/99|91/97/99|71/68/88/17|8/80/0/0/10|node41, 5 s: slow table read|
|sessions 3|100|122/122/123|113/121/123|79/30/56/12|26/0/30/41/0|node43, 4 s: run again|
|training_set 4|147|158/158/159|153/157/159|56/57/82/13|9/85/0/0/6|node60, 2 s: began last|

The longest of the 16 stages in the chain that ended the night. All their tails took 23 s, and the gaps between them 17.
A core was busy 105 s: tasks 33.7, JIT 31.2, agent 10.0, shuffle service 8.6, executors' I/O 6.3, kernel's threads 5.6, DataNode 5.3, rig 5.2, collector 2.5. System calls are 17 of those. The master was 46% busy.

### `32-hosts-slow-disk`, Spark alone

280 s for a limit of 64, the largest of: disks with no seek 64, tasks' processor time 33, uplinks 0, longest chain 29.
Read 185.8 GB, wrote 203.4; a host's disks sought for 228 s. Fetches: typical 0.02 s, slowest 1% from 4.4.

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|Night|0|279/279/279|179/249/279|42/51/72/8|11/23/6/55/5|billing 7|
|scores 2|1|36/39/42|16/32/42|52/75/96/3|7/80/0/0/13|node46, 1 s: run again|
|scores 3|42|207/207/207|196/205/207|42/49/77/9|6/0/14/78/0|node59, 1 s: began last|
|billing 4|233|258/259/259|251/258/259|40/52/82/9|6/85/0/0/9|node55, 3 s: slow table read|
|billing 5|260|270/270/270|268/270/270|15/13/98/4|3/0/0/97/0|node36, 2 s: began last|
|billing 6|273|276/276/277|275/276/277|30/11/89/16|15/0/0/76/4|node41, 0 s: run again|

The longest of the 8 stages in the chain that ended the night. All their tails took 15 s, and the gaps between them 30.
A core was busy 101 s: tasks 33.8, JIT 30.1, shuffle service 8.1, executors' I/O 7.5, kernel's threads 7.4, rig 6.5, DataNode 5.6, collector 2.6. System calls are 15 of those. The master was 28% busy.

### `32-hosts-slow-disk`, Foreflow

192 s for a limit of 64, the largest of: disks with no seek 64, tasks' processor time 33, uplinks 0, longest chain 29.
Read 182.0 GB, wrote 187.5; a host's disks sought for 106 s. Fetches: typical 0.03 s, slowest 1% from 1.6.

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|Night|0|188/189/189|114/166/189|62/49/69/11|20/22/12/38/6|training_set 6|
|clicks_clean 1|1|15/17/19|7/13/19|60/81/99/0|10/76/0/0/12|node44, 2 s: run again|
|clicks_clean 2|20|77/81/82|60/75/82|70/69/99/19|9/0/7/83/0|node37, 9 s: slow shuffle read|
|sessions 2|93|109/110/110|102/108/110|60/58/97/9|9/78/0/0/11|node60, 4 s: slow table read|
|sessions 3|110|137/137/137|127/136/137|67/19/37/10|17/0/46/32/0|node38, 1 s: began last|
|training_set 4|164|176/177/177|171/175/177|51/52/87/14|10/84/0/0/6|node51, 4 s: slow table read|

The longest of the 16 stages in the chain that ended the night. All their tails took 24 s, and the gaps between them 25.
A core was busy 107 s: tasks 33.9, JIT 31.2, agent 10.6, shuffle service 9.0, executors' I/O 6.6, kernel's threads 5.9, rig 5.5, DataNode 5.5, collector 2.6. System calls are 18 of those. The master was 42% busy.

### `32-hosts-killed`, Spark alone

507 s for a limit of 63, the largest of: disks with no seek 63, tasks' processor time 33, uplinks 0, longest chain 29.
Read 182.8 GB, wrote 205.1; a host's disks sought for 246 s. Fetches: typical 0.02 s, slowest 1% from 2.7.

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|Night|0|503/503/504|407/475/504|26/26/91/4|10/11/3/73/3|training_set 6|
|clicks_clean 1|1|17/19/23|8/16/23|56/80/99/0|9/70/0/0/19|node45, 2 s: run again|
|clicks_clean 2|23|67/76/78|56/73/78|33/36/100/4|1/0/1/97/0|node53, 37 s: began last|
|clicks_clean 4|83|398/406/409|352/388/409|18/19/100/4|2/0/1/97/0|node57, 29 s: slow compute|
|sessions 2|420|437/439/440|431/437/440|28/47/68/5|7/82/0/0/11|node32, 4 s: began last|
|sessions 3|440|457/458/458|450/457/458|59/43/69/9|19/0/29/49/0|node30, 1 s: began last|

The longest of the 18 stages in the chain that ended the night. All their tails took 43 s, and the gaps between them 25.
A core was busy 114 s: tasks 35.5, JIT 32.2, executors' I/O 9.5, kernel's threads 9.3, shuffle service 9.2, rig 8.9, DataNode 6.2, collector 3.1. System calls are 17 of those. The master was 19% busy.

### `32-hosts-killed`, Foreflow

222 s for a limit of 64, the largest of: disks with no seek 64, tasks' processor time 33, uplinks 0, longest chain 29.
Read 180.0 GB, wrote 188.5; a host's disks sought for 114 s. Fetches: typical 0.02 s, slowest 1% from 1.6.

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|Night|0|218/218/218|135/192/218|56/43/61/10|24/25/9/34/6|training_set 6|
|clicks_clean 1|1|17/18/19|8/15/19|64/77/99/1|12/75/0/0/11|node54, 7 s: slow table read|
|clicks_clean 2|19|64/65/89|43/61/89|80/66/99/19|14/0/8/78/0|node37, 32 s: slow table write|
|clicks_clean 4|107|120/121/125|118/121/125|49/61/96/19|9/0/10/79/0|node31, 7 s: slow shuffle read|
|sessions 2|144|157/158/158|152/156/158|36/48/77/7|8/82/0/0/9|node48, 3 s: began last|
|sessions 3|159|176/176/177|168/175/177|72/33/61/10|26/0/31/41/0|node37, 2 s: run again|

The longest of the 18 stages in the chain that ended the night. All their tails took 46 s, and the gaps between them 44.
A core was busy 113 s: tasks 34.5, JIT 31.0, agent 10.7, shuffle service 9.0, executors' I/O 6.7, rig 6.2, kernel's threads 6.1, DataNode 5.4, collector 2.6. System calls are 18 of those. The master was 39% busy.
