# What a crash costs a night

**Problem.** `bad-night` has a slow disk, a weak uplink, the balancer, and a host that is silent from 60 to 120 s. It should end twice as soon as under tuned Spark, and had taken 328 s against 336.

**The questions for separate machines.** Where does its extra time go, and how much could Foreflow spare? What do a crash, or the death of every agent, do to the slowest fetches and to tiny jobs?
A crash must lose one host's page cache and no other's, so a master and six workers are the fewest machines for that.

**Decision.** Foreflow does nothing about a silent host. Giving one up sooner gained no more than runs differ by, and cannot be made harmless.

Each figure is one run of seed 61 on one set of virtual machines, of whose processor time other tenants took 2 to 10%. Every answer was right. Times are in seconds.

## Where the time goes

| Night | Who | Makespan | Mean job | Tiny jobs | Slowest 1% of fetches | Read, GB |
|---|---|---|---|---|---|---|
| `slow-disk` | Foreflow | 191 | 43.7 | 6.4 | 2.5 | 34 |
| `bad-night` | Spark alone | 357 | 87.5 | 7.0 | 7.9 | 55 |
| | Foreflow, at 7b33fd83 | 306 | 72.2 | 8.7 | 4.9 | 56 |
| | Foreflow, steering every connection around the weak uplink | 266 | 65.6 | 6.5 | 3.5 | 50 |

The last also had the newer rule on free space, [the stall's fix](stall-on-a-slow-disk.md), fewer waits for cold tables, and a patch for slow disks' pages that did nothing.

These are the 115 s between the first and third rows, along the chain of jobs that ended the night.

| Part of the chain | `slow-disk` | `bad-night` | Mostly because |
|---|---|---|---|
| Until `clicks_clean` ends | 99 | 162 | The crash. Its reducers first failed at 101 s, its lost maps were made again by 113, and its last zombie ended at 133 |
| `sessions` | 44 | 81 | The slow disk's siblings had under 10% free, so it got that shuffle, and was alone busy from 190 to 230 s |
| `marts` | 48 | 63 | Not traced. The weak uplink and the balancer were still there |

| Suspect | Measured in that run | Under Spark alone |
|---|---|---|
| **Reducers that wait for the silent host** | 41 tasks kept their slots for 1,554 s in all, until 133 s. That is 31 to 35 of the 65 slots left, from 70 to 100 s | 38 tasks and 1,639 s, until 144 s |
| **The balancer** | It moved 13 GB, which is 13 of the 22 GB more that were read, and of the 15 more that were written | |
| Maps that are made again | 83 tasks, 171 s of slots, and 1.5 GB. No stage needed a third attempt | 109 tasks, 253 s and 1.7 GB |
| HDFS's pipelines | Ten were mended and four abandoned, 20 to 29 s after the crash | |
| Copies of lost replicas | Six blocks, which fits the mending of pipelines. HDFS gives a host ten minutes | |
| The host's return | Its disks were mostly under a third busy for two minutes, probably because it had no part of the shuffles that had been made again | |

**A wrong guess** was that recomputing and copying replicas explain the 50 GB. It is mostly the balancer.

The driver gives the host up after 12 s, but tells no running task. Each reducer waits 30 s for its connection, and then tries three more times, queueing with the others for 5 s a try.

## Freeing the doomed reducers

[The patch](../experiments/what-a-crash-costs/README.md) has the hook in executors watch a reducer that has had no block for 2 s. If a host that it waits for answers no connection, the hook asks the driver where the shuffle's outputs are.
If that host's are gone, the task fails as one that started at that moment would. It asks no agent and no controller, so their deaths, pauses and partitions cannot mislead it.

| | Makespan | Mean job | Slots kept by doomed reducers, s |
|---|---|---|---|
| Without and with it, at first | 306, 302 | 72.2, 72.5 | 1,554, 678 |
| In turn, with connections steered | 266, 248 | 65.6, 59.3 | 1,191, 535 |

It does what it should: the stages failed at 75 s, where the longest had at 101 and 105. But the slots that it frees find the five hosts' disks busy, and the night gains 1 and 7%. In the first pair other changes came between the runs.

**It is not harmless.** A stage whose last tasks are all running on other hosts ends well if the silent host returns within their retries. With the patch it fails and recomputes, and Spark aborts a job whose result stage reads an indeterminate shuffle.
An executor cannot tell whether its stage has other tasks to start. That case was reasoned and not run. A site that accepts it can shorten `spark.shuffle.io.connectionTimeout`, which no hold reaches.

| Not built | Why |
|---|---|
| Freeing a reducer only once its lost maps are being made again | That is nearly harmless, but needs a free slot first, which the longest stage lacked |
| Giving a host up on the controller's word, after a second | Any short partition would then cost a recomputation |
| Keeping reads and pipelines off a silent host in the NameNode | Tuned HDFS does so after 5 s. Only the few blocks that begin before that would gain |
| Keeping Spark from recomputing | Recomputing was a ninth of what the waits cost |
| Holding the balancer back | The disks were half idle, so yielding would only delay its bytes. Stopping it would leave a cluster that is always busy unbalanced |

## The slowest requests

[The manual](../docs/performance/faults.md#at-a-nights-peak) has nights with a crash at 30 s, and with every agent killed then.

- **After a crash, fetches are quicker under Foreflow.** Of those that began in the next minute and succeeded, the slowest 1% took over 2.4 s, against 7.5.
- **Its tiny jobs took 7.4 s against 5.4, because of one job.** That one had taken 7.2 s under Spark alone, and ended a second before the crash. Under Foreflow it was still fetching, waited 23 s for the silent host, and took 33.
  The other eleven took 5.0 s on average, against 5.3. A tiny job of the first `bad-night` was caught in the same way.
- **With every agent killed, the first pair had Foreflow 9% slower,** and the next two 5 and 13% quicker. Each time the side that lost had also lost more processor time to other tenants. No task failed.
  The first Foreflow run had the fault `an agent had no hook`, since the benchmark then started the agents again as the night ended, and asked them too soon.

Nothing was found that is worse with Foreflow by more than runs differ. The crash has only one pair.

## What is in the way of twice as soon

Half of Spark's 357 s is 179, and with only the slow disk Foreflow takes 191 on these machines. To that the crash must add 12 s until the driver knows, and 10 s for a sixth of the hardware that is away for a minute.
So about 210 s, or 1.7 times, is our estimate of the bound until the night with no crash is shorter, even if the balancer and the uplink cost nothing. It has 1.35.
