# An agent at rest

**Problem.** On flash with memory for all of its shuffles, the site's night took 104 s under Foreflow and 94 without. Cores were 96% busy, and each agent took 16 s of its host's four.
With 36 idle disks an agent took 7% of a core and 190 MB. The aims were a night within 2% of plain Spark, `CrowdedCoresIT` passing, and 3% of a core and 150 MB at rest.

**Result.** With 36 idle disks the agent takes 3.1% of a core and 140 MB. In the night on flash it takes about a quarter less, and the hooks' threads two thirds less. **The night's aim and `CrowdedCoresIT` are missed.**

## How it was measured

The machine was shared, at loads of up to 190 on 32 cores, so only processor time means anything. It comes from each thread's counters, and stacks come from async-profiler.
Small nights had two flash hosts at scale 0.5, of which one ran the old build (0a96558b) and one the new, and the hosts were swapped. Full nights had six hosts, and each build ran once.

## Where the time went

Before the clock started, with no job running but a warm-up, a small night's agent already took 55 to 65% of what it took during the night. So most of the cost was periodic, and not for requests.

| Full night on flash, seconds of one host | Spark alone | Before | At 8f708fae, with a profiler | The change |
|---|---|---|---|---|
| The night's length | 113 | 133 | 104 | These runs met different loads, and periodic costs follow the length |
| **The agent** | | **16.3** | **12.6** | |
| Its event loop | | 7.4 | 6.2 | Slower ticks at rest, no review without marks, fewer batches |
| Watching logs and files | | 2.6 | 2.3 | Maps' files are gathered for 15 ms even while paths are chosen |
| Listing sockets, to sample paths | | 1.3 | 0.6 | One walk of the kernel's table for both families |
| Keeping its own files cached | | 0.8 | 0.3 | Once in 5 s for each spare gigabyte, up to a minute |
| Read ahead, MB | | 40 to 670 | 24 to 58 | On flash only the unsent blocks have to fit in memory |
| The hook's threads in the DataNode | | 1.1 | 0.03 | On flash it tells of no read |
| The hook's threads in the shuffle service | | 1.8 | 0.9 | No lease while nothing would be held |
| The service's own threads | 6.7 | 8.4 | 8.2 | |
| The service's optimising compiler | 4.6 | 8.1 | 7.8 | |

In three small nights the old agent took 7.9, 8.6 and 8.8 s, and the new one beside it 7.2, 7.2 and 7.2. The first two had only some of the changes.
Other programs kept evicting those hosts' pages, so they seldom rested. Each row above has threads of its own, but for the loop's three changes, which were not measured apart.

## What changed

**A hook that would hold nothing gets no lease.** While all seemed cached, a quiet server still held each request until the agent released it, and a DataNode on flash did so for each read. That cost a round trip of three to five wakings.
The agent now asks for no holds, which hooks of 0.4.0 understand too. It renews twice a second, and its tick slows from 40 to 250 ms. A new hook's lease thread sleeps until something is held or marked.
The first event after which there is something to gain ends the rest in the same turn of the loop.

Holds stay on while any block is over 16 MB, since those are read ahead whatever seems cached, and while large fetches are being given paths, since a mark should precede the bytes.

**An idle disk has no thread and no timer.** [That bug](bugs/many-disks-double-idle-cost.md) has the figures.

## Waking

A real hooked service read a cached shuffle, rested for 3 s, and then served 150 MB of cold 50 kB blocks from an emulated spindle to 8 reducers. Each build ran eight times, four in a row.

| | The hook's wakings a second, at rest | Until `status` first showed a held request, s | The stage, s |
|---|---|---|---|
| Before | 90 to 104 | 0.05 to 1.35, and 0.8 on average | 2.0 to 2.4 |
| Now | 3.5 to 5 | 0.5 to 1.4, and 1.1 on average | 2.1 to 2.5 |

So it helps again within 2 s. In three earlier rounds at three times the load, one of the new build's stages took 2.9 s, and the other five 1.6 or 1.7.

## What it costs

- After 10 s with no request, a lease is renewed every 40 ms and not 20. The first requests then outlast a stall of the agent of 60 ms, and not 80.
- A disk that hangs after 5 idle seconds is named up to 250 ms later. A root that is missing is looked for every 250 ms, and not 200.
- After a second with no large fetch, a cached host does not hold the next, so that fetch's first bytes may take the hashed path.

At first a resting hook also gathered its events for 20 ms, and the figures above are of that form. [That lost fetches](bugs/resting-agent-misses-deleted-files.md), so a quiet server again tells of each at once.

## What stands in the way of 2%

Plain Spark keeps a host's cores busy for about 350 s in that night, so 2% is 7 s. The agent and the service's extra still come to 18 s.

| Seconds | For | Why it stays |
|---|---|---|
| 4.5 | The service's own threads and its compiler | Not understood. In `bench datapath` the hook's methods were only 9% of the optimised code, and the rest was Spark's and Netty's, compiled in other shapes |
| 3 | Logs and files, with their part of the loop | Other hosts need this one's news of reducers, and the ledger needs its outputs |
| 2.4 | The hook's events, in the hook's threads and the loop | `explain`, the ledger's endings and the probe that ends a rest all need them |
| 1.6 | The controller's lease and feed | Fallback within 200 ms needs a renewal every 50 ms, and `status` and paths need the lease |
| 1.5 | The rest of the loop, and the scheduler's turns | Its profile is flat |
| 0.9 | The agent's compiler | It ends after the first minutes |
| 0.6 | Sampling paths | The NameNode's advice on uplinks |
| 3.5 | All else | No part is over 0.4 s |

So **an agent that keeps `explain`, the ledger and its lease cannot come within 2%** of a night on four cores. On a host of 48 threads the periodic half of this would be a twelfth as much of the whole.

`CrowdedCoresIT`'s load, on two cores of the busy machine, gave a new hooked server 48, 89, 93, 88 and 100% of the plain one's rate, where 97% on average is needed. The agent took 0.12 to 0.16 of a core more than beside the plain server,
which is 6 to 8% of the two, and the hook's own code was 6% of its server's samples. Each alone is twice what is allowed.

## Not built, or not kept

| Idea | Why not |
|---|---|
| Resting whenever no disk has a queue, even with cold data | A request that has reached the server cannot be called back. If its disk hangs, it keeps the server's thread, and other disks' fetches wait behind it. **That aim and the promise on hung disks exclude each other**, so only cached data passes unheld. On a spinning disk, the first wave would also thrash |
| No rule of room at all on flash | The same, for a shuffle that is larger than memory |
| A hook that only sums a stream up | The agent's work for each block is 5% of its time in that night |
| Reading logs at once only while most bytes are in large blocks | At most 1.3 s of logs and some of the loop. Only full nights have few large blocks, and none was run with it |
| Compiling ten times sooner | 6.5 s against 7.3 in one small night, on the host that served less. It [has lost twice](waking-cold.md#the-jvms-options) for its memory |
| Keeping the disks' counters open | About 0.5% of a core with 36 disks, for a cache of descriptors that must notice a replaced device |

I had expected holds to be the cost, and the first small nights showed hardly any gain from ending them. I had also given up holds while paths were being chosen, and put them back on reading how late a mark would come.
