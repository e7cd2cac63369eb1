# Bad nights

**Problem.** `bad-night` took 247 s under 0.4.0, for a limit of 67, and its busiest disk was always busy. The fixes since then had never been raced. The aim was twice the limit, or 1.25 times what the cores need.

**Result. The aim is missed.** Two changes are kept: [lone spills](#lone-spills) and [checks of the cache](#checks-of-the-cache). Three more were built and taken out, since two broke something and one gained nothing.

Runs of seed 301 are single, and on a machine that also built and tested other work. Their bytes and seeks can be compared, and their seconds only roughly. Races had a machine to themselves, and fresh seeds.
Every answer was right in every run that was not cut off on purpose. Times are in seconds.

## Where the time went at first

`bad-night` at 0a96558b, on seed 301. The limit is 67, from the disks with no seek. [The benchmark](../lab/real-kernel/README.md#where-the-time-goes) explains the columns. Other work took some cores, and agents' leases lapsed about 40 times.

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|Night|0|273/273/273|171/235/273|70/49/92/10|19/24/12/40/4|training_set 6|
|clicks_clean 1|3|18/21/24|10/17/24|80/83/97/3|18/72/0/0/7|worker0, 2 s: run again|
|clicks_clean 2|24|70/70/70|38/70/70|71/48/100/11|5/0/10/85/0|worker1, 36 s: slow shuffle read|
|clicks_clean 4|91|144/154/175|109/142/175|71/58/83/15|7/0/17/76/0|worker4, 32 s: run again|
|sessions 2|178|197/198/198|188/196/198|68/64/100/7|11/69/0/0/14|worker3, 4 s: slow table read|
|sessions 3|199|218/218/219|208/214/219|87/37/100/13|43/0/19/35/0|worker3, 1 s: run again|

The slow disk was 99% busy from 20 to 220 s. Its host's margin of space was gone, so it went on getting map outputs. With `--room 20` the same build took 240 s, and that disk was that busy only until 120 s.

## What the slow disk does, byte by byte

This is from the spindle's own trace, between 15 and 60 s of a `bad-night` with room, in which no lease of that host's hook lapsed. The disk can move 15 MB/s, and a seek takes it about 60 ms.

| Work | MB | Why it is there |
|---|---|---|
| Writing map outputs | 137 | A map's disk is chosen when the task starts. These tasks had started before the disk slowed, or just after, and then waited for it themselves |
| Reading tables | 91 | Streams that were open already, and probes. The NameNode had the news at 21 s in another run |
| The balancer's reads and writes | 75 and 24 | It picks its own source, and asks no NameNode for an order |
| Reading shuffles | 60 | In two other runs, 270 and 350 MB were still unfetched there at about 50 s |
| Seeks | | About 15 s |

So the disk first works off what was promised to it before anybody knew, and only then the shuffles that every reducer waits for. None of it can be moved, since no written file moves and an open stream keeps its replica.

Once only shuffles were left, in a `slow-disk` night, it read 290 MB in 50 s, which is two fifths of its rate. About half of its operations were those of tasks on its own host.
They read the files themselves, and pay up to three seeks for a block of 120 kB that no run has reached: 4 kB, then 128, then the rest.

## What the fixes had cost

0.4.0 against the fixes, in turn, on spindles of 3.7 GB. A dagger marks a run whose spindles were late.

| Night | 1dc629e0 | With the fixes | Medians |
|---|---|---|---|
| `slow-disk`, seed 307, at 0a96558b | 137.7, 146.2, 144.7† | 151.1, 146.7†, 146.5† | 1.4% longer |
| `healthy`, seed 311, at 9316b583 | 161.3†, 137.6, 137.3 | 146.0†, 126.3, 135.8 | 1.3% shorter |

The second machine's processors were withheld for 2 to 1,069 s a run, and its times follow that, so it shows only that there is no large loss. Its commit had the larger margin and the fewer blocks, both described below, and not yet the lone spills.

## Lone spills

Above 200 partitions, a Spark map writes its whole output as one spill and then moves it into place, which between disks is a copy. 0.4.0 put a map's first spill on its output's disk, [which failed large maps](bugs/spill-and-output-share-a-disk.md), and the rule was deleted.
The copies then passed through the page cache, and some reached the disks. The hook now hears from Spark's sorter that a spill is the last and the only one, which is exactly when it is renamed.

| `healthy`, seed 301 | 0.4.0 | With no rule | Now |
|---|---|---|---|
| A host's writes of spills and of the file system's own blocks, MB | 64 | 355 | 57 |
| All that was written, GB | 32.9 | 35.2 | 33.0 |
| Writing shuffles, % of the tasks' time | 3 | 5 | 3 |
| A host's seeking | 85 | 108 | 75 |
| Makespan | 145 | 167 | 136 |

The middle run also lost its leases about 20 times, so its seeking and makespan overstate the gain. The bytes do not depend on that: in the first pair of the `slow-disk` race above, the build with no rule wrote 33.1 GB and 0.4.0 32.3.

## Checks of the cache

A read with `RWF_NOWAIT` of a cold page starts the disk on it. [Each miss](bugs/cached-shuffle-waits-for-its-disk.md) so cost a seek, twice a second, which is reckoned at an eighth of the slow disk's time. The agent now first asks `cachestat`, where Linux answers that.
`PageCacheTest` shows that a miss then reads nothing. No night has measured it alone.

## A slow disk's runs

A trace of the agent showed that most of a slow disk's reads were of single requests, and that those cut its long runs short. [A patch](../experiments/slow-disk-runs/README.md) made each such read a long run, and let no run be cut in its last second.
A model of one host then read 15 files with 52 seeks, and not 64. These are `slow-disk --room 20` on seed 301, in turn.

| | Without | With |
|---|---|---|
| Makespan | 154.9, 143.5, 138.2 | 139.8, 138.4, 154.2 |
| Shuffles read from the slow disk, MB | 416, 157, 208 | 162, 148, 436 |
| Its seeking for those | 24.4, 4.3, 6.5 | 5.0, 4.8, 22.8 |
| For how long it was saturated | 77, 31, 21 | 20, 21, 77 |

**It gained nothing, and was taken out.** What decides the night is how much that disk has to read, and with over 400 MB each byte cost nearly twice the seeking on either side. The patch is in the race below.
The local tasks' own reads are the lead that is left.

## The margin of space

Tasks' files may borrow 1% of a disk, which is 37 MB here. Beside a steered DataNode the guarantee is only 10% anyway, so [a patch](../experiments/tasks-margin-beside-blocks/README.md) gave them that there.
`bad-night` then took 226 s, on a quieter machine than the 274 above, and the slow disk was saturated only until 80 s.

I had argued that a promise which stays the same gives up no safety. That was wrong. A model that tested it put one tiny HDFS file beside the job that persists data, and the job ran out of space in three runs of three. **It was taken out.**
Letting tasks borrow 1% beyond what blocks have really borrowed would be safe, and would help a site whose disk stays slow for weeks. It gains nothing on these spindles, and needs the DataNode's bytes on each disk, so it was not built.

## Fewer blocks for the slow host

In `crowded-night` the slow disk spent most of its time on new blocks, once the margin was gone, and its host got as many as any other. The host's time assumes that its own steering spares that disk, and in a rack of two a draw of its partner brings it the third replica.
[A patch](../experiments/sparing-slow-hosts/README.md) counted both. The slow disk's new blocks fell from 1,014 to 564 MB, and the night from 184 to 177 s, which is less than runs differ by.

A model that tested it found that an outside client's first replica then fled that rack, so that the other two landed in it: the slow host got 168 and 180 blocks of 200, against about 150 with no advice. **It was taken out.**

## Where the time goes now

`slow-disk` with `--room 20`, at 857eba8b, on the fresh seed 313. Spark alone took 211.0, 225.7 and 215.3 s, and Foreflow 138.1, 129.0 and 128.9: **1.67 times as soon, where the aim was 2.** [The manual](../docs/performance/night.md#with-a-sites-room) has the other figures.
The processors were withheld for 614 and 119 s in the first pair, and for 42 s or less in the other runs. This is the median run. Its limit is 56, from the disks with no seek, so it took 2.3 times that.

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|Night|0|128/128/128|81/105/128|78/65/72/15|27/32/10/22/6|training_set 6|
|clicks_clean 1|1|11/12/13|5/10/13|69/75/92/0|15/74/0/0/9|worker3, 4 s: slow table read|
|clicks_clean 2|13|54/54/55|40/52/55|80/78/88/22|13/0/22/64/0|worker2, 3 s: began last|
|sessions 2|57|78/79/79|72/78/79|74/73/93/17|9/79/0/0/9|worker3, 3 s: began last|
|sessions 3|79|91/91/91|86/90/91|96/38/61/17|52/0/19/25/0|worker1, 0 s: began last|
|training_set 4|109|120/120/121|116/119/121|20/58/80/7|7/88/0/0/3|worker3, 3 s: slow table read|

The chain's tails took 11 s, and its gaps 7. A core was busy for 90 s, of which the tasks had 32, the compilers 28 and the agent 6.

`bad-night` was not raced again, and neither was `slow-disk` against Spark on the small spindles. On those, `bad-night` is likely to be slower than under 0.4.0.

## What stands in the way

Twice the limit is 134 s for `bad-night` and about 115 s for `slow-disk`. A healthy night takes 126 to 146.

| Seconds | What | The measurement |
|---|---|---|
| 100 | The cores, of which Spark's compilers take 30 | With flash and every shuffle cached, the night takes about that long |
| 30 | Map stages whose 18 slots each wait for one disk at a time | They wait for tables 75 to 95% of their time, while the disks are 55 to 75% busy. [Earlier tries](what-scans-wait-for.md) did not move it |
| 10 to 30 | The slow disk's backlog | The table above. How much is there when it slows is luck |
| 22 to 58 | Reducers that wait out Spark's timeouts for the crashed host | It fell silent at 60 s, and the chain's stage failed at 82, 83 and 118 s in three runs. In the last, the cores were 18 to 51% busy meanwhile. Ending that wait [can abort a job](what-a-crash-costs.md#freeing-the-doomed-reducers) |
| 8 to 12, and a sixth of the hardware for a minute | Making the lost maps again | The same runs |

| Not built | Why |
|---|---|
| Putting the balancer's reads in the disk's order | A read may be held for only 4 s, so the slow disk would still do them all |
| Giving the kernel a run of every file at once, before local tasks come | It would undo the bound on what a disk has queued when it suddenly crawls |

A lapse of the hook's lease is dear on a slow disk: it lets every held request go, and each then costs the server up to three seeks. In one run that stalled the agent, small reads took half a minute of that disk, and we infer that many were these. With busy neighbours on a quiet machine, a hook let at most 164 requests go in a night.

`worn-night` was kept back from tuning, and has not been run.
