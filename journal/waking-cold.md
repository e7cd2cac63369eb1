# An agent that wakes to cold caches

**Problem.** With flash and everything cached, the site's night was 6 to 8% longer under Foreflow, and a cached job 10 to 35%, where 3% is allowed. [Two](a-lighter-agent.md) [earlier](fewer-wakings.md) tries had found a flat profile.

**Result.** The agent takes a fifth less processor time in a small cached night, and a DataNode's hook under half of what it did. Two faults had often kept the agent from believing that a host had everything cached.
**The aim is missed**: with new processes, a cached job is still about 13% slower than without Foreflow. The full-size night on flash was not run again.

## How it was measured

Unless a section says otherwise, the machine was shared, at loads of 30 to 120 on 32 cores, so only processor time means anything. Builds and options were compared **within one night**: each of six workers ran its own,
and all met the same load. That night is `night-1` at scale 0.5 on flash, and lasts about 45 s. The figures come from each thread's `stat` and `schedstat`, and the stacks from async-profiler.

## What the work needs

A night brings a host a few thousand fetches and log lines, each worth 3 to 30 µs on a warm processor. The leases need 90 wakings a second: 50 for the hooks, and 40 for the controller's request and answer.
That is about 1% of a core, and the agent took 9 to 17%.

The event loop woke 150 to 190 times a second, of which 140 were periodic, and **each waking took 300 to 500 µs**. Summing an empty list with a stream was 5% of the log readers' time. So the cost is misses, in the caches of
both memory and addresses, and no method is worth tuning. What helps is to stop a whole activity, to wake less often, or to make a miss cheaper.

## An empty block looked like a miss

The agent holds nothing and reads nothing ahead once 64 loads in a row have found their pages cached. It then probes one block every 50 ms, and a single miss ends that state. A load was a miss if the disk had read half of its bytes,
**which is true of a block with no bytes**. The probe prefers blocks that nobody has fetched, so it soon found an empty one. In a cached job the state lasted 0.1 to 2 s at a time.

I found it only because the hook's thread for held requests was busy in a job that should have had none. `bench datapath` has no empty blocks, and so never showed it.

| A cached job of 1 GB and 50,000 fetched blocks a host, one run each | Spark alone | Before | Now |
|---|---|---|---|
| Read ahead by each of three hosts, MB | | 861, 790, 765 | 144, 49, 92 |
| The agent, processor seconds | | 3.7 | 2.6 |
| The hook's threads | | 1.5 | 0.2 |
| The shuffle service's optimising compiler | 5.7, 6.1 | 8.6 | 7.0 |

What is still read ahead is the first 64 loads. A new agent could presume that all is cached, as an old one does. That was not tried, since an agent that restarts on a thrashing host would then let the first requests go.

## The question for separate machines

**Does a cached job now come within 3% of plain Spark?** That needs cores that nothing else uses. A master and four workers of four cores ran `benchmark.py cached/...`, which shuffles 9.6 GB with new processes. Other tenants took 6 to 10% of their time.

That job seems to have no empty blocks, and the fix above changed nothing in it: 14.8 and 17.0 s, against 15.0 and 16.9. But in three of those four runs, one host read ahead all of its 3 GB. The shuffles had to fit twice in the agent's share,
which is about half of the host's spare memory, though pages that nobody need read take none of that share. **They must now fit twice in the host's.**

| Five rounds in turn | The job, s | Mean | An agent's processor seconds | Runs in which a host read ahead all |
|---|---|---|---|---|
| Spark alone | 13.9, 12.7, 12.6, 13.5, 13.6 | 13.3 | | |
| dc30803c | 19.5, 14.7, 13.7, 15.0, 16.4 | 15.9 | 3.1 to 3.3 | 3 |
| 3f878f60 | 16.4, 16.0, 14.2, 14.3, 13.7 | 14.9 | 2.6 to 2.8 | None |

The times of the two builds overlap, so only the last two columns show a gain. **The bound in the way is the new agent itself**: its 2.7 s are 5% of a host's cores in so short a job, before the hook and the server's compiler are counted.
A quarter of a new agent's time is compiling, and under a third of its loop's is the hook's events, so no one activity could be dropped to reach 3%.

## A DataNode read the NameNode's advice

The hook took any JVM that loaded HDFS's placement policy for a NameNode, and DataNodes load that class too. Each then looked 50 times a second for a file that was not there, and threw an exception.
That took 1.4 to 2.7 s of each host in full-size nights on separate machines. In the small night, the hook's threads in a DataNode fell from 1.7 s to 0.65.

## The JVM's options

| One worker each, processor seconds | Agent | Its event loop | Its own MB |
|---|---|---|---|
| As it was | 9.65 | 5.24 | 93 |
| **Huge pages** | 8.12 | 4.29 | 110 |
| Compiling ten times sooner | 8.24 | 4.42 | 113 |
| Both | 8.24 | 4.12 | 129 |
| The serial collector | 9.45 | 5.37 | 92 |
| All three | 7.63 | 3.97 | 115 |

Huge pages had been [turned down](fewer-wakings.md#what-each-change-gains) after one night, for their memory. They gain in every phase, and 17 MB matters only to a host with under a gigabyte of cache. Compiling sooner gained only in the agent's first minute.
Whether a fault on a huge page can stall the loop on a host that is short of memory was not measured by itself.

## Fewer wakings

| Change | What it removes |
|---|---|
| Periodic work falls on multiples of its period, and marks are reviewed every 20 ms and not 25 | The loop woke 168 times a second, and now 117. On the master it was 176, and is 87 |
| The threads for scratch files sleep until there are some | 14 wakings a second for each disk, which were 5% of the agent's time |
| A server with over 500 answers a second gathers its events for 2 ms, even while it holds requests | In a job of small held blocks, the loop took 2.32, 2.45, 2.80 and 2.85 s, against 2.62, 2.49, 3.13 and 2.91 on the other workers of the same two runs |

| In one night, processor seconds | Agent | Its event loop |
|---|---|---|
| dc30803c | 7.89, 8.28 | 4.20, 4.34 |
| Those three changes | 7.46 | 4.02 |
| **And huge pages** | 6.70, 6.72 | 3.53, 3.50 |
| And compiling four times sooner, which was not kept | 6.53 | 3.24 |

The three gain 8% together, on one worker, where two workers of one build differed by 5%. The counts of wakings are the firmer evidence.
In a second such night, with the fix for empty blocks too, dc30803c took 8.92 and 9.24 s, and four new agents 7.28 to 7.39.

## A cold server on two cores

`CrowdedCoresIT` still fails. In the first round, a new hooked server sent 27, 35, 44, 59, 60 and 82% of the plain one's blocks. By the third round of three runs it sent 90, 102 and 99%, though each round has a new agent.

I suspected the benchmark, since the hooked server goes second, while the other's compiler still takes a third of a core. But with no hook in either, the second server sent 100 to 109% of the first's, in four runs.

The hook's own code is roughly a seventh of its server's samples, and the agent takes up to a tenth of the two cores. The rest is Spark's code, of which more was still interpreted: 41% of the samples against 31%.
We infer that a server which serves fewer blocks reaches the compiler's thresholds later, which multiplies any small cost. **To come within 3% there, the hook would have to say nothing of single blocks,
and the agent would have to start with compiled code.** Java 17 cannot do the second.

## Not built

| Idea | Why not |
|---|---|
| One least pause between the loop's wakings | It delays every load and path, and a night on spinning disks waits more than it computes |
| Gathering log lines while paths are chosen | Watching logs and files is a fifth of the agent's time, but a path must be chosen within milliseconds of a task's first line |
| Letting the hook's lease thread sleep while nothing is held | About 0.8 s of a host's night, in the code that keeps the 200 ms |
| A quicker start for the task hook | A Java agent that does nothing [costs 43 of its 52 ms](task-hook.md#costs) |
