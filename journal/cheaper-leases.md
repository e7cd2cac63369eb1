# Cheaper leases, and overload that feeds itself

## The problem

At 2,400 hosts, a leader's shards took 1.1 cores. Reading TLS was 0.31 of them, though four records in five held only a nonce, and stamps were 0.29. [The floor](ledger-of-products.md) for 10,000 hosts is under two cores in all.
A new leader also had an exception to the fourth promise. Figures that do not come from [the manual](../docs/performance/storm.md) are from a machine that was overloaded two to five times.

## A new planner has the same deadlines

It could put off what agents told it, and its inherited plan could stand for 20 s. Both are gone: work is due at once, and that plan stands for at most the 2 s of any other. Two cases of `InheritanceTest` failed before.
Agents still take up to 10 s to repeat their demand, so from about 4,000 hosts the first plans lack some. Shorter turns would have left 2.4 µs for each demand at 10,000 hosts.

**This has a price.** Amid 1.25 million blocks a second, with 50 million live, a cold planner fell 660 ms behind and a second election followed. That failover took 2.5 s in one run, where one run had taken 1.1.
We did not find why the election came. It followed a late planner in two other runs too.

## Changes

| Change | By itself |
|---|---|
| A lone nonce goes beside TLS, under the session's HMAC | About 1.5 µs of the leader's time, where a record of TLS takes 6. The leader's whole use at 2,400 hosts did not visibly fall: 2.2 to 2.6 cores against 2.4 to 2.5, on different machines |
| An agent knocks at the controller before it leaves a slow relay | A slow controller costs no handshake and no session. `RelayTest` failed before |
| Snapshots take 64 kB a beat on average | While 10,000 agents rejoined, encoding had taken 0.74 cores and the collector 2.2. `BeatsTest` failed before. It was not profiled again |
| Shards read the feed with no lock | They had spun for 0.03 cores |
| The warm-up has 36 failovers and not 3, and the load generator's has some too | Not timed apart. With more threads in the generator as well, a failover fell from 633 ms in one run to 380 to 401 in three |
| A frame skips three handlers at its agent; the largest clusters collect at 3 GB and not 2 | Not timed apart |

The first knock moved an agent as soon as it was answered quickly. A controller that has just caught up does that too, so the next probe must be slow as well.

### A stamp's HMAC

| For 833 sessions in turn | ns, in a loop | ns, once in 10 ms | Garbage, bytes |
|---|---|---|---|
| A `Mac` for each session | 330 | 1,050 | 192 |
| **One for each thread**, which also makes a session cheaper to begin | 440 | 800 | 160 |
| [Our own pads](../experiments/cheaper-leases/README.md) over SHA-256. Taken out, since it is cryptography of our own | 270 | 640 | 48 |

## Wrong guesses

- **The leader makes the tail at 2,400 hosts.** A trace shows no commit and no beat over 20 ms, and no pause of a collector. The load generator takes up to a second to hand over a storm.
- **More threads would shorten that.** With 24 in place of 16 it took 6.4 to 7.6 cores and not 4.6, and handed over in 305 to 958 ms at the 99th percentile. One run with 16, on another machine, took 67 ms and had no lapse before its kill. So 16 is probably better, and the two were not raced.
- **Shenandoah with huge pages.** At 1,000 hosts, in one run each, shards took 0.80 cores against 0.75, and the load generator 2.8 against 3.3.
- **Planning rounds.** At 10,000 hosts a round takes 55 ms of processor time, and the live page's view 20.
- **The load generator hung at 10,000 hosts.** Opening a night took longer than a status port's 2 s. With that mended, it is simply too slow.

Overload of over 2 s can still feed itself. Sessions end, connections are made again, and the planner forgets and relearns each host.

## The question for separate machines

One idle machine of 32 vCPUs was given a night of 10,000 hosts twice. Both times the load generator's threads were 200 ms late in the first second, and seconds late soon after, while the leader's shards and commits
stayed under 60 ms. So that machine cannot say: **does one leader serve 10,000 hosts, and on how many cores?**

A thread that played 416 agents fell behind, and one that plays 150 does not. The smallest rig is therefore three controllers, and ten machines of 8 vCPUs that play 1,000 hosts each on seven threads.

[The answer](../docs/performance/storm.md#larger-nights) was no. On the night alone, shards took 2.5 cores, the collector 0.4 to 1.3 and the planner 0.4, and the rest of the machine, mostly its network's tunnel, 1.7. In the storm the planner fell behind,
the 4 GB heap filled, and allocation stalled. Each successor then had the same load and every agent's join as well. More cores and a larger heap were not tried. Keeping only sums in the planner is still the next step.
