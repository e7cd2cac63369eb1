# One feed, and leases that resume

## The problem

With 480 reducers a second on 2,400 hosts, [a reducer was placed after 6.4 s](true-storm-benchmark.md) at the 99th percentile. The leader told each holder separately, 840,000 times a second, and its pacer let 150,000 messages go.
At 10,000 hosts nothing was placed. Each lapse there replayed a host's transfers and reducers, which caused the next: 1.1 million in one run.

## Getting the same bytes to everyone

These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Batch each host's news, under its own TLS | 10,000 hosts need 100 messages a second each. Encrypting those takes about three cores, and plans still cross the leader's link once for each host |
| End TLS at the relay | Any host's relay could then acknowledge what no leader holds |
| Sign each beat | A signature takes about 1 ms to check in Java 17, a tenth of a core on every agent. Renewals and acknowledgements would have to go to everyone too |
| **One encrypted excerpt, and a 32-byte stamp for each agent** | Chosen. The leader's work for a host is one HMAC a beat |

- **A stamp is cumulative**, so the leader keeps no queue for a host. The leader loop adds one to a counter, and the next beat reads it. A shard that is behind skips beats.
- **No chain of digests is needed.** The seal covers the excerpt's start and end, and the agent knows its position.
- **The stamp must count the session's messages.** Otherwise a relay could pass on frames, hold back the TLS stream, and keep old assignments alive. For the same reason no message but a frame renews a lease.
- **Snapshots go by the feed too.** Over TLS, a failover at 10,000 hosts would cost the leader 10,000 copies of up to a megabyte. Catching up from each agent's own position was dropped: it needs an excerpt for each position, and TCP leaves no gaps.
- **A snapshot needs recent news**, and not only the plan. Agents repeat their reducers as they join a new leader, and one that joins 50 ms later would miss them.
- The excerpt is encrypted although it holds only hashes and numbers, so that a relay still reads nothing.

## Lapses

[The first design](sessions-and-leases.md) had one way to recover, and a lapse took it. Now a lapse changes one flag at the receiver, and only a broken connection, a lost message or a new leader costs a session.
With replays went the five mechanisms that paced them and news, the long backoff, the variable period of renewals, and the relay's two classes of message.

- A restored lease must have a whole period of renewals left. The receiver's timer may be that far away, and would otherwise end it up to 210 ms after its nonce.
- **A refusal now counts as no answer.** Refusing when 60 ms behind had been a way to keep leases, and would now only lose them, so it went.
- **A planner must keep up, and not only live.** A flat 30 ms would end every lease in each round on 10,000 hosts, which took 306 ms. So it has 0.1 ms for each host before the 200 ms begin. That is a real limit on the promise.
- Leases that come back at once fooled the watchdog. Under delays of up to 900 ms, enough of them lasted a second that the leader kept office. A lease now counts as service after 2 s.
- A new leader's planner takes the ledger's transfers in its spare time. Counted as lateness, millions would suspend every lease just after a failover.

## What notices a missing safeguard

Each was removed from the product's code in turn.

| Removed | Noticed by |
|---|---|
| The check of the MAC; the count of messages; the check for gaps; the fence on frames; the limit on an announcement's wait; the planner's deadline; waiting for a later round's quorum; leaving a relay that drops frames | The simulation's 100 random seeds, and one of its stories each |
| The excerpt's part in the MAC | A story. At first only `ReceiverTest` did, since the simulated relay sealed its splices with a wrong key |
| The snapshot after a gap | A story |
| The whole period for a restored lease; keeping a leaf's rules unused during a lapse | `ReceiverTest` alone. Simulated nodes check the lease before every packet, which hides both |
| Ending a session whose keys are late | Nothing, and no promise needs it, so it was deleted |

## Results

The feed, derived assignments and lapses that resume came in one change, and were not timed apart. Before and after are on different idle machines of 32 cores.

| 2,400 hosts, 480 reducers a second; ms | Before | After |
|---|---|---|
| A reducer is placed, p50 | 4,551, 4,395, 4,297 | 16, 17, 30 |
| p99, where the aim is 25 | 6,373, 6,476, 6,382 | 182, 62, 332 |
| A storm's fetch is answered, p99 | 74, 148, 62 | 114, 145, 514 |
| The generator's lag in storms, p99 | 23, 125, 24 | 90, 107, 487 |
| Lapses | 0, 0, 0 | 10,105, 2,026, 7,229 |
| The leader's cores | 3.3, 3.5, 3.5 | 3.3, 3.3, 3.4 |

**Storms and lapses got worse in the benchmark, and the tail misses its aim.** The roofline had left out the hop from relay to agent. In a real cluster it is spread over every machine. Here one machine writes and reads up to
500,000 such packets a second, and the generator took 15 to 16 cores, or 6.5 ms a second for each host. Socket calls were about 40% of its profile. Its threads then stall for most of each storm, and at times for a whole lease.
So these runs cannot say what tail the leader alone would give.

At that cost 10,000 hosts need 65 cores. They now all get a lease with TLS, after 110 s, where before they had not after eight minutes. Clients' handshakes left their event loops, and unchanged certificates are no longer verified every 2 s; those two were not timed apart
from the cheaper lapses. But no storm had settled when the run was stopped 90 s later. At 5,000 hosts the generator lagged by 600 ms, there were 109,000 lapses, and everything was still placed with no election: lapses no longer feed each other.

[Playing each rack in memory](../experiments/feed-trials/README.md) took the generator from 3.6 cores to 2.1, with 800 hosts and 2,000 reducers a second, in one run each on a busy machine. At 10,000 hosts it was not enough, even with 35 ms between an agent's reports.
At 2,400 hosts, with beats of 10 ms and a night in the warm-up as well, the generator took 5.2 cores and the leader 2.5. That machine was busy too (p50 21 ms, p99 501).

The same patch then ran on a52c3175, on 30 cores of a machine whose other two ran tests. The two beats took turns, with ten storms a run. Times are the 99th percentile of each run, in ms.

| Racks in memory, with | A reducer is placed | Acknowledged | A storm is acknowledged | Lapses | The leader's cores | The generator's lag |
|---|---|---|---|---|---|---|
| The product's beat | 26, 27, 78 | 48, 62, 85 | 63, 51, 72 | 481, 0, 6,838 | 3.8 to 3.9 | 7, 9, 21 |
| Beats of 10 ms | 32, 29, 26 | 61, 59, 55 | 51, 56, 56 | 0, 0, 0 | 3.0 to 3.4 | 5, 6, 6 |

So much of the published tail is probably the generator's, though this was another machine, and the patch also warms up longer. The longer beat costs 2 ms at the median, and ended no lease.
These runs leave out the socket between a relay and its agents, and neither change is in the product yet.

## What is left for the leader

This is one profile of a busy machine, with 800 hosts, 2,000 reducers a second and beats of 10 ms. The last column is reckoned, by multiplying.

| Work that grows with hosts | Cores | At 10,000 hosts |
|---|---|---|
| Decrypting, parsing and checking agents' messages | 0.20 | 2.5 |
| Planning | 0.13 | 1.6 |
| Stamps | 0.08 | 1.0 |
| The ledger | 0.06 | 0.7 |
| The collector | 0.05 | 0.6 |

That is over six cores, where the aim is four. The feed is a sixth of it. Most of the rest is that every holder still announces every large reducer, which a ledger of map outputs and reducers would end.
