# Quicker storms and failovers

## The problem

With [relays](relays.md), a storm over 1 s still had a p99 of 57 to 65 ms on 60 machines, and one at an instant 111 to 208.
Placement resumed up to 1,133 ms after a leader's death, and up to 2,546 ms on busy cores. On one machine, 10,000 hosts had gone
from tens of milliseconds to seconds.

Each stage of a report was timed in a throw-away build, and the leader put its own share into each answer. The machines were
shared: three runs of the same code, minutes apart, gave 47, 63 and 29 ms. So settings that could change in a running process were
rotated every 6 s, and the rest are judged by what the trace showed. Times are in ms.

## Where a report's time went

| Storm over 1 s, one report in flight | Mean of all | Mean of those over 40 ms |
|---|---|---|
| Waiting for the answer to the agent's last report | 3.7 | 16.6 |
| In the leader, from its socket to its answer | 9.6 | 15.0 |
| The two trunk ends' gaps, and the network | 13.6 | 22.7 |

Of the leader's 9.6, the commit was 6.0: 2.0 for the network, 1.2 for the sync, and the rest because MicroRaft has one append
in flight. Of the 13.6, the relay's gap was 3.4 and the leader's 2.4. TCP lost nothing: its repeats were probes that proved needless.

## What each change gained

| Change | By itself |
|---|---|
| **Four reports in flight** | Median storm's p99 from 58 to 40 in one rotation, and from 95 to 52 in a noisier one. The wait above became 0.0 |
| A gap of 10 ms on trunks, for 7 | 41 against 40. Not kept |
| Renewals' answers held 10 ms at the leader, and others sent after 2 | 61 against 52. Not kept |
| The same, with a relay's gap of 4 ms | 94. Not kept |
| Advice at 16 MB/s, for 64 | 59 against 61, and 81 against 71. Not kept |
| Renewals every 25 ms at 2,400 hosts, to survive longer stalls | 71 against 48, since a renewal costs the leader about 20 µs. Kept only for clusters under 1,250 |
| **TLS in the warm-up**, and shards that keep reading | The first storm at an instant: from 178, 207 and 413 to 102 and 118. Not measured apart |
| **Six shards on eight cores, and less inlining** | Median storm at an instant: from 77-102 to 58-69. Not measured apart |
| **A heap that stays within touched memory** | See below |
| BoringSSL | See below |

**A refusal** is what had kept two reports in flight from being built. A report now says whether it follows an unanswered one, and
the leader refuses it if it refused that one. Refused reports are then always the newest, so answers need no numbers.

**The stall that came once.** In two runs of three, the tenth storm had a p99 of 1 s and every lease lapsed, so the runs gave 774, 616 and 48. In the third it fell
among the storms at an instant. We had put such storms down to other tenants, until it came twice at the same place. We suspected a timer, then a
counter outgrowing a varint. The collector's log showed the heap near 1.9 GB just then, with 2 GB committed, and fresh memory is
slow to touch on these machines. With 4 GB from the start, or with collections aimed at 1.5 GB, it did not come again. We did not
catch the growth itself in the act. A ledger that outgrows 2 GB will still meet it, so the manual says to start a large cluster's heap at 4 GB.

**BoringSSL.** The JDK's TLS is 30% of the shards' time and 40% of the leader's garbage, so we put BoringSSL on the class path, saw
47 and 29 against 63, and committed it. It had never been loaded: the three runs were the same code. Really in use, it left the
idle leader at 1.1 to 1.9 cores against 0.9 to 1.1, and storms were no quicker. It is in [experiments/boringssl](../experiments/boringssl/README.md).

**A smaller encoding** was not built. Runs in the columns and coarser sizes would take a transfer from 4.7 bytes to about 3.2, at
the price of a third format of entries. On this day 1.6 MB reached a follower in 12 ms, and both in 29, so it would save 3 to 7 ms.
The shards' work, 30 to 50 ms, was the larger part. Packing was not switched off again, so its gain by itself is still only
[arithmetic](relays.md#the-encoding): at those rates, 11 to 27 ms.

## A failover

| From the kill, with 800,000 live transfers | Before | After |
|---|---|---|
| A follower finds the leader silent | 270 to 290 | 220 to 360 |
| It asks for votes, a tick later | 30 | 30 |
| It leads | 45 | 45 to 85 |
| Every receiver has joined | 85 to 130 | 65 to 80 |
| Every transfer is assigned again | 650 to 770 | 240 to 400 |

A killed leader's sockets close only after the kernel has freed its memory, 390 to 650 ms later, so a kill is found no sooner than a
power cut.

The last row was mostly a second lapse of every lease. Netty runs tasks for up to a second before it looks at sockets or timers, and
a new leader's shards never ran out of tasks: a trunk's bytes waited 195 ms for their timer. A shard now goes back to its sockets
every 2 ms. Moving the replay from the planning thread to the shards gained little by itself (1,254 to 1,134, one run each), because
it made more tasks. It now takes at most half of a shard's time, and none while the shard is late.

An election timeout of 200 ms would save 110 more. It was left at 300, which a leader that stalls for a lease or so survives.

**On busy cores** the time went to the election. Both followers time out together, and when their trials crossed, both stood. Then a
candidate stood again after 75 to 175 ms, which threw away the votes on their way: with eight spinning processes on two cores, one
election took nine terms. Now the higher-numbered follower gives way when trials cross, and a candidate waits twice as long, and then
four times. The lab's four hosts ran on two cores beside four spinning processes, and the leader was paused 16 times:

| | Elections that took two terms | Median | Worst |
|---|---|---|---|
| b54f342a | 4 | 446 | 1,180 |
| After | 0 | 418 | 707 |

With eight spinning processes agents could hardly hold a lease at all, and we did not try that again. The longer wait has a price when a
vote does split: the protocol simulation's worst failover went from 675 ms in 3,000 seeds to 755 in 1,500, and that is the likely reason.

**With Harrow's 11.6 million live transfers** a failover is still slow. Each agent then holds about 260 shuffles, and on joining it is sent the reducers
of each: some 600,000 messages in all, beside plans of about 100 kB. In the trace the leader's round trip to its followers rose from 2 ms to
40 or more, commits took 100 to 160, and agents lapsed three times more, each time asking for all of it again.

| One run each | All placed again |
|---|---|
| The default heap, which had to grow from 2 to 3.2 GB | 16.0 s |
| A heap of 4 GB from the start, and larger storms to fill it | 5.8 s |
| And advice at a fifth of its pace while rounds are slow or replays wait | 5.4 s |

The last row ran while 140 more machines were starting, and its storms before the fault were two to five times slower than the row above, so it
shows neither a gain nor a loss. Not tried: keeping a returning agent's assignments and news when its lease was lost for only a moment, which
would stop one lapse from causing the next; and reducers' news packed by shuffle.

## The final runs on 60 machines

With the heap mended, three runs over 1 s gave a p99 of 39, 117 and 77. In the two slow ones the median was 33 to 35 and not 23, with no
single bad storm to blame. They had no trace. A leader's machine was later seen losing 54% of its time to other tenants, and we suspect that, but
the lower aim also brings a collection every 2 s and not every 3.7, which a starved machine would feel more. Runs of the commit before had typical
storms of 39 to 44.

## The night on 200 machines, again

The first night's switches ran out of packets. A disk hands over a slice every 4 ms and each slice is a packet, so a higher scale saves
nothing until slices reach their least size of 1 kB. At a scale of 4,096, with blocks five times as large, the night needs about a seventh
of the packets. On ten hosts it then matched its simulation to 1%. On 200 machines it took 1.75 times as long, down from 2.7 to 3, with two
leaves' machines and some one-core hosts still full. Tuning on the real machines was beyond the budget. Next time every host should have two cores, and
`scatter` should give controllers their shipped JVM options: we noticed only afterwards that they ran with the lab's serial collector, whose pauses
are the likeliest cause of the 23 moments when most leases lapsed.

The warm-up job is 320,000 blocks at 200 hosts, nearly three times the night, and takes a minute. With the driver's checks of one node after
another, the night began two minutes later than we expected, and our first faults struck before it. That moved one rack to its standby relay, so the
night's own cut of that rack's first relay moved nobody. Faults should wait for the driver's "time 0".

The partition left no disk idle this time. Another disk was idle for 5.6 s long afterwards, which [the manual](earlier-figures/two-hundred-hosts.md) describes.

## 10,000 hosts on one machine

Relays cost that machine 5.4 of its 32 vCPUs and save the leader 3, which left no room. A collection or a burst of compiling then
cost some leases, those agents' replays queued behind the planner, and their return cost more leases. Each row is one run of five or six storms.

| | p99 | Max |
|---|---|---|
| b54f342a | 3,758 | 6,025 |
| Four reports in flight, replays on the shards, renewals every 80 ms, and a thread of relays for each of agents | 1,755 | 2,292 |
| And no concurrent refinement in the load's G1 | 559 | 992 |
| And shards that keep reading, with the trace, as a new machine's first run | 1,407 | 2,896 |
| And less inlining, and the load collects before it prepares a storm | 40, 33 | 113, 135 |
| And the load copies survivors once | 29 | 80 |
| Without that, and with a 4 GB heap | 27 | 55 |
| Without either, and with `--direct` | 19 | 41 |

The first and fourth rows were a new machine's first run, which also waits for its memory, so the steps between rows are rough.

**The final runs were far worse:** 1,724, 401 and 712 over 20 storms at 5ed4de7e, and already 117 to 302 by the third storm. The likeliest cause is our
own lower aim for the heap, made for the 60 machines and not tried here first. With up to 1 GB live, an aim of 1.5 GB keeps the collector running all
the time. The slower pace of advice and other work on the planner also came in between. So the aim went back to 2 GB, and the heap now starts at 3.
Taking turns over ten storms, the smaller heap then had a p99 of 185, 70 and 220, and the larger 151, 93 and 30. That is half in the median, but within the
spread. The smaller heap was also far better than before, on another host and over half as many storms, so the heap is at most part of the cause.

Lapses remained even in the good runs. In the trace they came with the load generator's collection between storms, which stops 2,500 agents for 40 to 60 ms.
With renewals every 80 ms, held for 20 at the relay, a lease has about 40 to spare. Real agents share no heap.
