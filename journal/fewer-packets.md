# Ten thousand leases

## The problem

With 10,000 hosts and 2,000,000 transfers over 2 s, the p99 was 2,812 ms and 53,755 leases lapsed. [storm.md](storm.md)
guessed at the planning thread. That was a small part of it.

A profile of the leader, at 2,400 hosts, gave 72% of its samples to the shards and 8% to planning. Of the shards' share, 63%
was system calls, and placing was 5%. With no storm at all, a renewal cost the leader 28 µs and the agents' process 42 µs.
(That is on a shared virtual machine, where each socket has left the cache before its next turn.) At 20 a second for 10,000
agents, that is 14 cores before any work is done. What costs is the packet, and not what is in it.

## Options for the renewals

| Option | Packets saved | Verdict |
|---|---|---|
| The leader pushes renewals, stamped with its own clock, and a rare nonce relates the two clocks | About half | Not built. An agent that can hear the leader but not reach it would keep its lease for 660 ms |
| Leases only while an agent is steering | Nearly all, in the benchmark | Not built. Every host is busy on a real night, so it would only flatter the benchmark |
| A relay in each rack | None in all, though most of the leader's | Not built. One machine gains nothing, and a relay's death would take 40 leases with it |
| Renewals over UDP | A third, and the leader's cost for each socket | Not built. It needs its own authentication, port and fallback |
| A longer lease | In proportion | The 200 ms promise leaves no room, and old and new leaders would disagree about the handover |
| **A longer period in large clusters**, up to 80 ms | 37% | Kept. A stall of 70 ms now ends leases there, where it took 100 |
| **A nonce with each report, and the commit as its quorum** | The whole renewal, whenever an agent reports | Kept. The entry is proposed after the nonce arrived, so its quorum proves what a round does |
| **No probe of the leader during a lease** | A third of the probes | Kept |

Assignments and advice each had packets of their own too. They now have a budget, and beyond it wait for the answer or the
renewal that is coming anyway. A small cluster never uses the budget up.

## A lapse must not feed itself

After the first of these changes the p99 was still 3,100 to 5,600 ms. An agent that had lapsed could announce nothing until
the planning thread had replayed its live transfers, and that thread put replay last. One stall thus took thousands of
agents out for seconds. `Resume` now comes from the office as soon as the ledger has the agent's book, and the planner
replays in its own time. Stopping 5,000 agents for 120 ms in mid-storm then cost one lapse each, and a p99 of 238 ms.

The planner's backlog had also counted as overload. With a budget of its own, 142,174 refusals became 0 to 234.

## What else was in the way

| Finding | How we knew | Change |
|---|---|---|
| The load generator's ZGC | A fifth of its samples in a storm were in `forwarding_find`, healing pointers after the cycle that preparing the storm had set off | G1 |
| Then G1's pauses | Every third storm had a 20 ms gap in its reports | A collection between storms |
| Netty spins before a timer, and a spread storm always has one near | 47% of the load's samples were selecting | Loops that sleep, and let 1 ms of messages gather. At 5,000 hosts: p99 101 ms before all this, 20 with sleeping, 13 with gathering |
| Snapshots and new log files fall in storms, because only storms fill the log | The storm that passed 64 MiB was the slowest in three runs of four | Both wait for a lull |
| The ledger and the planner took 2 to 3 cores during a storm of one instant | A timeline of samples, 5 ms to a row | Both wait out its first 80 ms |

## Tried without gain

All on 14 cores beside other work, so differences under 10 ms mean nothing.

| Idea | Result |
|---|---|
| Netty's native epoll | The leader's shards used 2.59 cores against 2.65. The load saved a fifth, which turned out to be the spin |
| Yielding the processor after each report, since commits stalled in steps of 4 ms | p99 68 ms against 62 |
| Fewer threads: 4 shards and 6 for the load, in place of 7 and 7 | p99 59 ms against 62. On 32 cores, 8 and 10 in place of 12 and 16 gave 47 to 78 against 51 to 55 |

## The heap

With 1 GB before a collection and 500 MB live, ZGC's workers took two cores at 10,000 hosts, and the p99 of three runs was 50,
1,067 and 214 ms. With 2 GB, and the load's collections moved between storms, it was 107, 25 and 32. The two changes were not
measured apart.

## Separate machines

Behind a user-space tunnel, 2,400 agents still fail: a p99 of 1,100 to 2,900 ms. The controller had cores to spare, and the
tunnel was dropping its packets. We tried what could be turned down, all at once: renewals every 80 ms in place of 61, no
bursts of spare packets, and advice at 8 MB/s in place of 64. That gave 995 ms with the storm spread over a second, and 614
at one instant. It is better, and nowhere near, and it would make every plan eight times staler on a sound network. The
defaults stayed.

A third of the packets are bare TCP acknowledgements, because an agent's next nonce comes just after Linux's 40 ms delay for
them. A shorter period would carry them, and would save nothing in all. Only a relay would take these packets off the leader.
It is the next thing to build if a real network turns out to behave like this one.
