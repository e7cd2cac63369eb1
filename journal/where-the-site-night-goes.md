# Where the site's night spends its time

The tables are what `lab/real-kernel/report.py --time` prints, and [its manual](../lab/real-kernel/README.md#where-the-time-goes) explains their columns and how the limit is counted.

## The questions for separate machines

[The site's night](site-night.md) needs 30 idle cores and 80 GB, and its races on one machine kept only each run's last lines. What do the night's machines do from second to second,
and whose is the processor time that the tasks do not account for? A master and six workers are the fewest machines that run it at full size with every measurement kept.

A second such set answers another: what does [dropping only what was read](dropping-only-what-was-read.md) cost where each host has its own page cache, and which remedy wins it back?
Both are borrowed again once steering is in: does it even the disks out, and do the shipped nights and rivals that have never run at full size work?

**These machines rank nothing by time.** Each figure is one run of seed 83 at full size, on virtual machines, with every answer right and no fault. Other tenants took 3 to 14% of the workers' processor time, and at moments half.
All traffic passes the master's one tunnel, which carried at most about 300 MB/s. A host's cache was 430 MB under Foreflow and 560 MB without, since each kernel keeps some of the allowance free.
Bytes, seeks and shares can be compared.

## Before steering

Foreflow is 4e489aef. In this section a core's busy time includes what other tenants took.

### `slow-disk`, Spark alone

215 s for a limit of 63, the largest of: disks with no seek 63, tasks' processor time 34, uplinks 34, longest chain 29.
Read 33.7 GB, wrote 35.8; a host's disks sought for 193 s. Fetches: typical 0.07 s, slowest 1% from 6.0.

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|Night|0|215/215/215|134/199/215|52/59/73/8|13/27/9/43/5|billing 7|
|scores 2|0|57/58/59|32/53/59|55/70/91/6|6/81/0/0/13|w3, 2 s: began last|
|scores 3|59|181/181/181|146/178/181|52/54/72/10|7/0/17/75/0|w1, 0 s: began last|
|billing 4|184|209/209/209|202/208/209|44/53/72/9|4/87/0/0/10|w6, 2 s: began last|
|billing 5|209|211/211/211|211/211/211|30/14/68/12|15/0/0/79/0|w1, 1 s: began last|
|billing 7|213|215/215/215|215/215/215|37/11/44/18|6/0/58/31/0|w5, 2 s: began last|

The longest of the 8 stages in the chain that ended the night. All their tails took 10 s, and the gaps between them 4.
A core was busy 111 s: tasks 35.2, JIT 29.8, DataNode 6.1, executors' I/O 6.0, rig 5.3, kernel's threads 4.8, shuffle service 2.8, collector 2.6. System calls are 12 of those. The master was 21% busy.

### `slow-disk`, Foreflow

227 s for a limit of 63, the largest of: disks with no seek 63, tasks' processor time 34, uplinks 34, longest chain 29.
Read 32.6 GB, wrote 34.5; a host's disks sought for 140 s. Fetches: typical 0.10 s, slowest 1% from 3.3.

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|Night|0|226/226/226|138/196/226|51/45/86/8|14/23/13/42/5|training_set 6|
|clicks_clean 1|1|20/23/28|9/19/28|68/77/94/1|8/80/0/0/10|w1, 6 s: run again|
|clicks_clean 2|28|125/128/128|103/122/128|45/44/100/11|3/0/10/87/0|w4, 5 s: began last|
|sessions 2|129|147/147/148|141/146/148|49/61/93/7|6/81/0/0/12|w1, 3 s: began last|
|sessions 3|148|174/174/174|159/172/174|46/21/50/8|13/0/50/34/0|w6, 1 s: began last|
|training_set 4|200|214/214/217|213/214/217|37/54/93/7|5/86/0/0/7|w6, 1 s: run again|

The longest of the 16 stages in the chain that ended the night. All their tails took 21 s, and the gaps between them 8.
A core was busy 112 s: tasks 35.4, JIT 29.7, agent 8.7, executors' I/O 6.6, DataNode 6.3, rig 5.7, kernel's threads 4.7, shuffle service 3.5, collector 2.6. System calls are 15 of those. The master was 48% busy.

### `healthy`, Foreflow with the one-reader core

185 s for a limit of 61, the largest of: disks with no seek 61, tasks' processor time 40, uplinks 34, longest chain 29.
Read 36.1 GB, wrote 36.0; a host's disks sought for 130 s. Fetches: typical 0.08 s, slowest 1% from 2.2.

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|Night|0|182/182/182|108/153/182|77/60/74/10|26/30/14/19/8|training_set 6|
|clicks_clean 1|1|17/19/20|9/16/20|80/78/96/0|20/63/0/0/13|w5, 6 s: slow table read|
|clicks_clean 2|20|61/62/62|42/59/62|86/73/87/18|15/0/38/47/0|w2, 3 s: began last|
|sessions 2|65|94/95/97|85/93/97|72/74/95/11|7/78/0/0/13|w1, 6 s: began last|
|sessions 3|98|120/121/121|113/119/121|77/43/66/11|23/0/30/44/0|w4, 0 s: began last|
|training_set 6|158|182/182/182|168/181/182|33/17/32/11|6/0/54/35/0|w6, 1 s: began last|

The longest of the 16 stages in the chain that ended the night. All their tails took 16 s, and the gaps between them 9.
A core was busy 129 s: tasks 41.2, JIT 36.9, agent 8.9, DataNode 6.7, executors' I/O 6.5, rig 6.3, kernel's threads 5.0, shuffle service 3.7, collector 2.9. System calls are 16 of those. The master was 46% busy.

### What they show

- **It is not the tail.** Hosts end a stage within 3 s of each other, and the chain's tails are a tenth of the night or less. A stage's last task has nearly always just begun last, for lack of a slot.
- **With a slow disk, everything waits for it.** Under Foreflow that disk was never idle from 10 to 145 s, while the mean disk and the cores were half idle. `clicks_clean` spent 87% of its second stage waiting for fetches.
  Pacing cannot help there, and Foreflow gained nothing on these machines.
- **When all is healthy, the cores and disks bind together for the first two thirds**, at about 80% and 70%. The last third is a chain of stages that each have 18 slots, and wait for single reads and writes on idle hardware.
- **The tasks are a third of the processor time, and the compilers nearly as much.** Three quarters of the compilers' time is the second compiler of the 30 executors, which a night of hours would not notice. It is the same for every contender.
- The agent takes 8 to 9 s of each core, of which its event loop is 44%. [Its profile is flat](fewer-wakings.md). The hooks' own threads take about 1.3 s more.
- A host's disks spent 92 s reading, 87 s seeking to read, 100 s writing and 44 s seeking to write.

My first guess for the slow writes of small tables was the client's sleep of 400 ms when a file cannot be closed yet. Only 27 of 2,670 files met that.

The first run had tunnels with packets of 9,000 bytes, and their traffic stuck at 200 MB/s. They now carry whole segments of 36,000, as one machine's routers do.

## With steering

Foreflow is 4d9cfaad, before it kept a slow disk's data in memory or steered on suspicion. These are other machines, and the two nights ran on different sets of them.

### `slow-disk`, Spark alone

264 s for a limit of 63, the largest of: disks with no seek 63, tasks' processor time 39, uplinks 34, longest chain 29.
Read 34.9 GB, wrote 36.1; a host's disks sought for 205 s. Fetches: typical 0.15 s, slowest 1% from 4.7.

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|Night|0|263/264/264|165/230/264|53/51/79/7|15/22/26/29/5|training_set 6|
|clicks_clean 1|1|18/20/21|9/17/21|65/74/100/0|17/63/0/0/16|w2, 8 s: slow table read|
|clicks_clean 2|21|115/116/117|80/106/117|56/61/100/10|6/0/49/44/0|w5, 14 s: began last|
|sessions 2|121|147/147/154|137/145/154|54/69/92/7|8/82/0/0/10|w5, 5 s: run again|
|sessions 3|155|189/189/189|176/186/189|51/39/76/6|14/0/36/47/0|w3, 1 s: began last|
|training_set 6|244|263/264/264|256/263/264|37/12/45/9|13/0/42/40/1|w3, 2 s: began last|

The longest of the 16 stages in the chain that ended the night. All their tails took 33 s, and the gaps between them 15.
A core was busy 104 s: tasks 41.0, JIT 36.7, executors' I/O 8.0, DataNode 7.5, rig 6.8, kernel's threads 6.0, collector 3.5, shuffle service 3.4. System calls are 14 of those. The master was 24% busy.

### `slow-disk`, Foreflow

190 s for a limit of 63, the largest of: disks with no seek 63, tasks' processor time 37, uplinks 34, longest chain 29.
Read 33.2 GB, wrote 32.9; a host's disks sought for 124 s. Fetches: typical 0.10 s, slowest 1% from 2.1.

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|Night|0|187/188/188|113/153/188|73/55/71/11|24/29/17/21/6|training_set 6|
|clicks_clean 1|1|17/22/24|9/16/24|72/73/97/3|16/70/0/0/10|w3, 2 s: run again|
|clicks_clean 2|24|72/72/73|57/70/73|76/62/79/18|11/0/42/45/0|w3, 3 s: began last|
|sessions 2|75|101/104/104|91/101/104|71/68/95/13|9/80/0/0/9|w1, 5 s: began last|
|sessions 3|104|125/125/125|118/124/125|76/42/72/12|28/0/32/37/0|w3, 1 s: began last|
|training_set 6|167|187/188/188|180/186/188|28/15/39/8|6/0/41/41/0|w2, 1 s: began last|

The longest of the 16 stages in the chain that ended the night. All their tails took 18 s, and the gaps between them 8.
A core was busy 106 s: tasks 38.1, JIT 33.5, agent 9.0, DataNode 6.8, rig 6.1, executors' I/O 5.9, kernel's threads 5.1, shuffle service 3.5, collector 2.9. System calls are 15 of those. The master was 44% busy.

### `healthy`, Spark alone

223 s for a limit of 61, the largest of: disks with no seek 61, tasks' processor time 34, uplinks 34, longest chain 28.
Read 33.8 GB, wrote 35.7; a host's disks sought for 176 s. Fetches: typical 0.12 s, slowest 1% from 4.3.

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|Night|0|222/223/223|133/186/223|53/58/73/9|13/28/26/28/3|billing 7|
|scores 2|0|54/55/55|29/48/55|62/78/94/8|6/85/0/0/9|w2, 8 s: slow table read|
|scores 3|56|167/167/167|148/165/167|52/49/66/10|5/0/37/57/0|w5, 1 s: began last|
|billing 4|171|204/205/207|187/200/207|30/43/55/4|2/82/0/0/17|w2, 5 s: slow table read|
|billing 5|207|211/212/215|210/211/215|34/11/46/11|10/0/0/81/1|w1, 1 s: run again|
|billing 7|218|222/223/223|222/223/223|24/3/6/9|5/0/57/37/0|w6, 5 s: began last|

The longest of the 8 stages in the chain that ended the night. All their tails took 20 s, and the gaps between them 5.
A core was busy 95 s: tasks 35.6, JIT 31.3, rig 6.7, executors' I/O 6.7, DataNode 6.6, kernel's threads 5.6, collector 2.8, shuffle service 2.8. System calls are 12 of those. The master was 36% busy.

### `healthy`, Foreflow

231 s for a limit of 61, the largest of: disks with no seek 61, tasks' processor time 35, uplinks 34, longest chain 28.
Read 34.6 GB, wrote 32.8; a host's disks sought for 122 s. Fetches: typical 0.14 s, slowest 1% from 4.7.

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|Night|0|229/230/230|147/197/230|59/39/48/8|14/16/39/26/3|training_set 6|
|clicks_clean 1|1|16/16/16|8/14/16|82/80/98/0|21/67/0/0/10|w4, 3 s: began last|
|clicks_clean 2|17|126/127/127|95/119/127|52/39/52/10|4/0/66/29/0|w4, 8 s: began last|
|sessions 2|129|146/147/147|138/146/147|71/58/70/7|11/83/0/0/5|w6, 4 s: began last|
|sessions 3|148|174/174/174|164/172/174|60/25/39/10|17/0/48/32/0|w4, 1 s: began last|
|training_set 6|213|229/230/230|223/229/230|39/10/27/11|10/0/50/31/0|w6, 2 s: began last|

The longest of the 16 stages in the chain that ended the night. All their tails took 18 s, and the gaps between them 10.
A core was busy 110 s: tasks 35.9, JIT 32.4, agent 9.8, rig 7.8, DataNode 7.4, executors' I/O 6.8, kernel's threads 5.9, shuffle service 3.7, collector 2.9. System calls are 16 of those. The master was 49% busy.

### What they show

- **The slow disk no longer sets the pace.** It was 65% busy, as its siblings were, and took 0.7 GB of writes to their 2.6. The slowest fetch took 10 s, against 50 before and 29 for Spark alone.
  The night's shares now look like a healthy one's. What each kind of steering gains by itself was not run here.
- **The `healthy` pair shows only its machines.** Tasks waited to write tables while the disks were about half busy or less, so we infer a slower tunnel. Foreflow did not gain there.
- **The benchmark made three sound disks look slow**, and they were avoided for all of the `slow-disk` night. Tables used to be loaded with no limit on the disks, at about three times their rate, and the agents
  had learnt that as usual. Agents now start after the loading, and a night warms up at the disks' real speed. In two nights since, only the one slow disk was named at the end.

These are one host's seeks on `healthy`, by `--attribute`.

| Seconds, and how many | Spark alone | Foreflow |
|---|---|---|
| Reading shuffles, and their indexes | 60 (4,385) | 34 (2,329) |
| Reading tables | 43 (2,516) | 27 (1,493) |
| Reading tables' checksums | 18 (996) | 10 (528) |
| Writing shuffles and tables | 20 (1,418) | 18 (1,259) |
| Writing indexes and checksums | 19 (1,115) | 18 (1,071) |
| The file system's own blocks | 18 (2,776) | 17 (2,258) |

## The other nights

Each has now run at full size, with every answer right and no fault. Foreflow is 0c7b2b02.

| | Spark alone: makespan, mean job, tiny jobs | Foreflow | Limit |
|---|---|---|---|
| `bad-night` | 336, 87, 7.5 | 328, 78, 9.1 | 67 |
| `nothing-to-gain` | 175, 43, 7.1 | **231**, 53, 7.1 | 36 |

- On `bad-night` the crash decides, and Foreflow does nothing about it. Both read over 50 GB and not 34, [mostly for the balancer](what-a-crash-costs.md). Fetches failed until 143 s, for a host that was back at 120.
- **Whether Foreflow harms `nothing-to-gain` is not settled.** `clicks_clean` ended 18 s sooner, and an agent held fetches for only about a second in all. Then everything crawled for 100 s: committing two tables, which only the master does, took 14 s each
  against under 3. So we infer that the master's machine was disturbed. The controller, the reporter and the NameNode's agent also took half a core of its four. It needs a race on one idle machine.
- A fetch that fails with no failed task has been a speculative copy's. Either it was interrupted, which Spark alone shows too, or its job had ended and the shuffle was deleted. Under Foreflow, nine were of the second kind on `bad-night`, and none without.

## On one idle machine

These are Foreflow's median runs of [the race on seed 97](final-races.md#the-figures-that-these-replace), at 3290fec0. That has [fewer waits for scans](what-scans-wait-for.md), [no flush of indexes](what-writes-wait-for.md), [a lighter agent](waking-cold.md) and [the fix of the stall](stall-on-a-slow-disk.md).

|Phase|From, s|Hosts done: half/90%/last|Tasks done|Busy to 90%: cores/disks/top disk/links|Tasks' %: compute/table read/write/shuffle read/write|Last task|
|-|-|-|-|-|-|-|
|**`healthy`**, for a limit of 57|0|138/138/138|84/114/138|84/60/68/15|36/31/12/13/6|training_set 6|
|clicks_clean 1|1|15/15/16|7/13/16|76/81/98/0|17/75/0/0/7|worker2, 7 s: slow table read|
|clicks_clean 2|16|48/48/49|34/45/49|92/78/91/24|27/0/42/30/0|worker5, 4 s: began last|
|sessions 2|51|77/78/78|69/76/78|76/73/85/17|7/83/0/0/9|worker3, 4 s: began last|
|sessions 3|78|94/94/94|88/93/94|93/30/64/17|38/0/17/42/0|worker2, 0 s: began last|
|training_set 5|117|129/129/131|125/129/131|26/50/89/8|6/89/0/0/5|worker1, 4 s: slow table read|
|**`slow-disk`**, for a limit of 59|0|148/148/149|93/123/149|77/58/79/14|28/28/9/27/4|training_set 6|
|clicks_clean 1|1|15/16/17|7/13/17|91/75/93/0|26/63/0/0/7|worker3, 5 s: slow table read|
|clicks_clean 2|17|66/66/67|55/65/67|80/70/96/21|10/0/24/66/0|worker0, 2 s: began last|
|sessions 2|69|89/90/93|83/88/93|70/61/98/12|8/83/0/0/7|worker3, 1 s: run again|
|sessions 3|93|107/107/107|103/106/107|78/28/86/16|27/0/18/54/0|worker4, 0 s: began last|
|training_set 4|127|139/139/139|134/138/139|22/51/78/5|5/92/0/0/3|worker1, 2 s: began last|

In both a core was busy for 103 s. On `healthy` that was tasks 39, JIT 32, executors' I/O 12, DataNode 7 and agent 7. The typical fetch took 0.04 s, and the slowest 1% from 1.3 s, or 2.1 with the slow disk.

- **Those changes did not move the gain**, which is 1.17 and 1.32 here, and was 1.17 and 1.35 on seed 61. The two builds were not raced on one seed. A host seeks for about 80 s and not 95.
- The slow disk costs Foreflow 7%, nearly all in `clicks_clean 2`, which reads what was written before the disk slowed. That stage took 47, 50 and 69 s, against 31 to 33. No fetch took a minute, but one took 42 s.
- The chain's map stages wait for tables 75 to 90% of their time, while the busiest disk is 85 to 98% busy and the mean one 50 to 80%.
- With uplinks six times as fast, seed 61's healthy night took 129 s in one run, against about 136.

## What stands in the way

The aim is twice the limit. The idle machine's `healthy` night takes about 135 s for a limit of 54 to 61, and these remain.

| | Measured | Why it stays |
|---|---|---|
| Processor time | A core is busy for about 100 s, which is a truer limit than the disks'. Foreflow's own part is 7 to 10 | The compilers' 30 s are the same for every contender. With only the first compiler, [neither side's night changed](racing-the-steering.md#what-else-could-bind) |
| The last third | Stages of 18 slots, one after another, with the cores and disks often under half busy | Only an order that knows the chain could start it sooner, and [even an oracle's gained nothing](chain-first.md) |
| Seeks for small files | 53 of a host's 123 s are for writes and the file system, and 10 for tables' checksums | The agent holds no write |
| Pages that may not be dropped | A third of what is written, and perhaps 2 to 3 GB of reads | [Safety](dropping-only-what-was-read.md#written-pages) |
