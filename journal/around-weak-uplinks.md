# Steering every connection around a weak uplink

**Problem.** On [the site's night](site-night.md) Foreflow steered 1 to 4% of the bytes that cross racks: only fetches of 1 MB or more had a path. HDFS's pipelines and small blocks were hashed.
So an uplink at a quarter of its rate still got about 1.5 GB each way, which takes it 150 s. That is longer than the whole healthy night on one machine.

**Decision.** The plan names weak uplinks. While there is one, the agent finds the sending connections of DataNodes and shuffle servers by listing sockets, and has Linux mark them. [The manual](../docs/internals/marks.md#around-weak-uplinks) has the rules.

## Who writes the mark

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| The DataNode's hook sets the socket's option | It needs patches for pipelines, reads and copies, a thread to unmark them, and a restart of every DataNode. A paused DataNode's marks would need new rules all the same |
| The shuffle hook marks small fetches too | It leaves HDFS out, which is about half of the bytes |
| Rules that hash ports onto a table of spines, with no listing | It would steer from the first packet. But the table needs rows for each host of each rack that has a weak link, and nobody would notice a connection's stall |
| **The agent names each connection to the host's rules** | The rules, the datagrams and the logic of stalls and moves were there already. A mark that is not renewed ends by itself |

nftables 1.0.6 would not put a datagram's bytes into a set of addresses and ports, so both sides use raw bytes. It then listed one rule in a form that it could not load again, which would have broken
an operator's saved firewall. `MarkExpiryTest` now loads the listing.

## Capacity, and not load

The spines' weights allow for traffic that no agent announces, which is this traffic. Following them would have it chase itself. So the choice goes only by lost capacity.

**The first version trusted the planner's estimate of that, and was wrong to.** It steered 81% of the bytes, where only two thirds pass the weak link's rack, and sent 2.8 GB up one sound link and 1.3 up another.
The planner takes a link for full if it has a queue or has dropped packets at each reading for 0.7 s. TCP's bursts do that to a sound link that is half idle.

Three minutes of the leaves' counters, at four readings a second, were replayed against stricter rules. Eleven links were sound, and one was weak.

| A link is weak if, under 70% of its rate, it is full | Sound links called weak | The weak one is found after |
|---|---|---|
| For 0.7 s, as the planner had it | 11, from 2 to 25 times each | |
| For 1.5 s | 5 | |
| For 1 s, at rates within 15% of each other | 4 | 1 s |
| For 1.5 s, within 25% | 1 | 2 s |
| **For 2 s, within 15%** | 0 | 2 s |

The rule was chosen on that one trace. The capacity behind large fetches' weights and the NameNode's times of uplinks now falls only by such evidence too.
It asks for two readings and not three, or for one where readings are 2 s or more apart. With two always, `SteadyLoadTest` missed a weak link for a minute, and with one of 6 s `SamplesTest` found it late.
With one always, a sound link in the night below lost capacity: its counter had stood still once, and was then measured over 2 s.
Bursts stay hidden where every reading is that long, so a sound link that drops packets in each still counts as weak.

| | Before | After |
|---|---|---|
| Sound links that lost capacity, of 24 in a small night's counters, at 5 to 11% of their rate | 2 | 0 |
| `sim-240-degraded`, makespan | 311.7 | 311.1 |
| `fast-40g-weak` | 54.0 | 54.4 |
| `routers-weak` | 22.2 | 22.3 |
| `lab-degraded`, five seeds | 68.7, 69.8, 74.5, 75.7, 71.5 | 73.8, 69.3, 73.5, 73.9, 79.0 |

The simulator has no bursts, so it shows only the cost: a weak link is found about 1.5 s later, and not at all while it is full only for moments. No real night has measured this change by itself.

## What it gains

On one idle machine, `weak-uplink` and seed 61 took **143 s with paths and 204 s with none**, in one run each. That was the first version, and 47% of the bytes were steered. `healthy` takes about 135 s there.

The rest ran on seven virtual machines, whose [own tunnels slow the night](what-writes-wait-for.md#tables), so that `healthy` took 190 and 192 s. Every answer was right.
Runs there differ by as much as other tenants take of the processors, so only the larger gaps count.

| Paths | The NameNode chooses replicas | Makespan | Mean job | Steered | MB up the weak link | Taken by others |
|---|---|---|---|---|---|---|
| None | No | 247 | 60.9 | 0% | | 19% |
| None | Yes | 221, 223 | 51.4, 52.0 | 0% | | 16%, 13% |
| Of large fetches, as before | Yes | 218, 223 | 52.7, 53.4 | 1% | 1,356, 1,694 | 15% |
| The first version | Yes | 210 | 50.2 | 81% | 548 | 13% |
| **As built** | Yes | 201 | 48.3 | 50% | 582 | 12% |
| As built | No | 188 | 44.7 | 60% | | 11% |
| As built, and [sprayed](spraying.md) | Yes | 234 | 51.2 | 78% | 467 | 17% |
| Routes that leave the weak link out, as an oracle | Yes | 193 | 45.8 | | 0 | 13% |

- **The choice of replicas has shown no gain beyond that noise.** It cannot avoid one uplink of four, only a whole rack.
- As built, three quarters of the weak link's rack's bytes were steered. The rest are each connection's first 50 ms, and those of agents whose lease had lapsed, which one disturbed machine's did 177 times.
- An agent took 40 and 44 s of processor time, against 36 to 43.
- On other such machines `bad-night` took 266 s, after 306 and 302, with 62% steered. That build had two other changes.

With healthy uplinks none of this acts, and [little is to be had](what-writes-wait-for.md#tables). The choice of replicas was not raced by itself there.
