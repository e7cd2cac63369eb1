# On a leader that was short of cores, one stall ended leases again and again

**Found by** a search for the cause of [mass lapses](k12-leases-lapse-with-no-fault.md), model-run, with a build of `bench storm` that counted lapses and delays and could switch rules as it ran.

**How it showed.** The cluster was at rest with 600 agents and 2.88 million live transfers, and its controllers were pinned to one core. It held every lease.
Then the leader withheld renewals for 250 ms. Some 800 leases a second lapsed afterwards, often until the next such stall 5 s later.
With 400 agents, and six cores for all processes, each of six stalls cost each lease once.

**Cause.** An agent that joins again has all its live transfers assigned again. Shards spent half of each round on that, skipped only the round in which they were behind, and so
kept renewals waiting 50 to 150 ms. Each lease that lapsed threw its replay away, and its agent asked for another within 400 ms, however many others were asking.

Sending no plans or news at all changed nothing, so those were not the cause.

**Fix.** A shard's share for replays halves whenever renewals have waited 30 ms, and comes back over 2 s. A host whose leases keep lapsing within a second waits longer in a larger cluster.
The first join after a lease that lasted, and the first with a new leader, wait no more than before.

Old and new rules took turns every 12 s in one run, each turn beginning with a stall. A busy loop shared the controllers' core, and other work shared the machine.
There were 620 leases. Figures are the median and the worst of 11 old turns and 10 new ones.

| After one stall | Old | New |
|---|---|---|
| Lapses | 1,823, 9,534 | 626, 1,071 |
| The mean time without a lease, s | 0.8, 6.3 | 0.25, 1.0 |
| All placed again after, s | 5.7, 11.6 | 3.0, 7.1 |

The worst times under the new rules are of a turn that began amid the old rules' lapses. In a gentler run the mean count of lapses was 1,406 with the old rules,
1,106 with the share alone and 831 with both, in six or seven turns each. In another it was 5,261 with the old rules and 2,489 with the waits alone.

**Cost.** With over 80 hosts, an agent whose leases kept lapsing, as on slow disks, may stay on default routing for up to 3.2 s after the trouble ends, where it was 0.4 s.
A new leader whose shards stall for 30 ms places old transfers more slowly for up to 2 s. The first was not measured at 2,400 hosts. Failovers of that size on an idle machine [showed no clear cost](../cost-of-the-fixes.md).

**Test.** `ReassignmentShareTest` and `BackoffTest` hold the two rules, and each fails without its rule. `StarvedShardTest` shows the loop on a simulated clock, with four agents and a shard that waits 14 times as long as it works.
One stall then costs 4 leases. With a fixed share it cost 88 in about 10 s, and they went on. The rule has its limit: in that model lapses go on once the shard waits 20 times as long as it works.

**A lead that stays undiagnosed.** With 400 agents on starved cores, recovery from a lost quorum once took 10.6 s. It was tried again under `bench storm`, by pausing both followers for 2 or 12 s, on 32 cores whose load average was 118 to 176.
In six trials a leader was ready within 1 s. Half of the agents had a lease after 0.9 to 18 s, and all at once after 14 s at best; in two trials not within 30 s. The agents were starved too, and there was no trial on an idle machine,
so that shows no cause. Hosts without a lease use default routing, and the promise of 1 s needs spare cores.
