# A warm failover

## The problem

With the leader killed amid a night of 2,400 hosts, the worst reducer waited 1,197, 1,258 and 1,106 ms, where the aim is 500. The election took 300 ms, and the handover 162 more whenever one receiver was absent.
Then every agent repeated its demand and 15 s of reducers at once, and nothing was paced until a plan had been made of them.

## Choices

| Choice | Instead of | Why |
|---|---|---|
| Pongs say how long their sender has confirmed no earlier leader | Withholding pongs for a lease | That is less code, but a leader that resigns would always cost 160 ms |
| A timeout of 200 ms, and a trial at once | 300 ms and a tick | A leader that is silent for 200 ms has lost every lease already |
| Log the plan, and have agents repeat demand in turn | Log demand | We reckoned 800 kB/s of log at 2,400 hosts |
| Drop repeated reducers that the ledger has, but for the newest 1,024 | Repeat fewer at the agent | The planner needs them, and small clusters stay as they were |
| Dial the standby beside a silent relay | Probe faster, and hang up | A short cut of the whole network would cost 7,200 handshakes. One agent was guided again after 517 ms, where it had taken about 3 s |
| The feature level is the highest format committed | An entry that sets it | The log's order makes the first entry enough. Real replicas of 0.2.0 were upgraded in turn, and went back until the last had been |

## Results

The worst reducer now waits 503, 509 and 760 ms. [The manual](../docs/performance/storm.md#a-failover) has each step. The changes, and the new ledger, were not timed apart.
By the trace the election ends at about 220 ms. The simulation's worst failover in 1,500 seeds fell from 585 ms to 385.

**The aim is missed.** Sessions are back by 490 ms, but the load generator's threads then run up to 100 ms late, and hundreds or thousands of leases lapse once more. We did not find out how much of that is the leader's.
The night's 99th percentile, 33 to 76 ms, is also worse than [the trial's](one-feed.md) 26 to 32. That was another machine, and since then storms cost the generator more: it binds each block, and takes its steps in turns of 1 ms.

## Wrong guesses

- **`placed_again_ms` stayed near 1,600 ms**, on one machine and across several. We blamed a new planner that was late with the agents' demand, and made that work wait for spare time. That may have been so in two runs across machines,
  but the figure did not move. A trace then showed no lapse at that time: a played agent noticed its recovery only with the *second* plan of a session, which the inherited plan had put off. That is mended, and not measured again.
- **Logging every plan** made leaders give up office on slow disks and links, in three stories of the simulation. Plans now take a fiftieth of the log's time, and none of a slow log's.
- **Overload can still feed itself.** Three times, on machines that were out of cores, agents found their relays slow and went straight to the controllers. The handshakes and the separate frames then kept the leader slow.

## What notices a missing safeguard

Each was taken out of the product in turn.

| Removed | Noticed by |
|---|---|
| A follower's pongs count towards the handover | `BrokenMechanismTest` |
| So do a leader's own confirmations | That, and `HandoverTest` |
| A restart counts as a confirmation | `HandoverTest`, and none of 100 random seeds |
| No term begins below the newest level | `UpgradeTest` |
| The inherited plan | `InheritanceTest` |

## The question for separate machines

On one machine a trunk has no delay and no limit on its packets, and three replicas share a disk. The feed has never run anywhere else. **Over a real network, is a night of 2,400 hosts placed within 50 ms,
and does a failover stay within 500, or what does that network allow?** The smallest rig is three controllers, and six machines that play ten racks each.

[The answer](../docs/performance/storm.md#separate-machines) was no to both: the best of three runs placed in 58 ms, on a network that needs 35 to 49.
