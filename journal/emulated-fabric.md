# Emulating links and disks on a busy machine

## The problem

Every figure in this project is measured on emulated hardware, by some 80 JVMs that share a few cores. A shaper that
runs slow makes every policy look alike, and one that runs fast or forgives a held stream flatters the product. The
lab also kills and pauses the very processes that hold its statistics.

## Lateness

Netty's timers wake to the millisecond at best, and much later under load. At scale 64 one packet is 0.4 ms of a NIC, so
sleeping for each packet cannot work.

| Option | Why not, or why |
|---|---|
| Spin, or a thread for each port | Accurate alone, and the cause of everyone's lateness with 80 ports and 96 to 288 disks. Not built |
| A token bucket | Its depth must cover the worst lateness, and then an idle link sends that much at once: 100 ms of an uplink is five whole blocks. Not built |
| Credit only for time with work waiting | Chosen. A late port catches up, and an idle one earns nothing |

The same account gives `emulation_valid` for free: credit past the 100 ms cap is time that the model owed and the
machine did not deliver. With the load average near 90 on 32 cores, all 15 cases of `bench emulation` were within 0.7%.
Unscaled 10 Gbit/s links were beyond one thread on that machine, which is what `scale` is for.

## Disks hand over late, links early

A link sends a packet and then pays for it, so an idle path adds no delay and small windows suffice. The same rule on a
disk would be wrong: a small block is one slice, so its stream would close before its seek was paid, and the count of
open streams, which is what collapses a disk, would be too low. A disk therefore hands each slice over when its time
has passed. Four streams of 150 kB blocks come within 0.1% of the model.

## Fairness

Start-time fair queueing, since acknowledgements and full chunks share ports and round robin by packet would not share
bytes. A flow is remembered until its next turn even when it is empty. Otherwise a flow with one large packet in flight
would go to the front each time; `PortTest` holds that case.

## Files in place of an admin port

The first plan was a port on each node for the launcher to call. Each fault would have needed its own special case: a
call to a paused switch hangs, a restarted switch has forgotten that its link is degraded, and a killed one takes its
counters with it. One file of conditions that nodes poll, and one file of readings that each appends to, has none of
these cases. It costs up to 20 ms of delay on an event.

## Silence is counted in heartbeats

A switch that wakes from a pause may run its timers before it reads its sockets. By the clock, all its neighbours would
be dead for that instant, and it would throw away its queues. So it counts its own hellos that went unanswered.

## Hedera on real leaves

The simulator gave Hedera 91.2 s on lab-degraded, and the first real run 106.9 s. One run each, on shared cores:

| Attempt | Makespan | Mean job | Peak rules | Moves |
|---|---|---|---|---|
| Simulator | 91.2 s | 33.0 s | 127 | 9,011 |
| Count every flow; report those active in the last 250 ms | 106.9 s | 43.7 s | 814 | 207,989 |
| The same, active in the last 750 ms | 108.2 s | 41.9 s | 1,386 | 347,293 |
| Count only large fetches' packets, active in the last 500 ms | 95.2 s | 35.2 s | 223 | 10,416 |

My first guess was that flows on the crowded link sent too seldom to appear in a sample, and lost their rules. A longer
window made the counts worse. The rule count gave it away: a rack had more rules than it could have open fetches.
Connections are pooled, so each one's acknowledgements form a single endless flow, which passed the size threshold and
took up Hedera's reservations. That was the lab weakening a baseline, and it would have gone unseen without the
simulator to disagree.
