# No hold of a minute, with no excuses

**Problem.** The promise was that no hold lasts a minute while each disk can serve its queue in that time. `HoldAudit` had come to excuse time behind the network, swamped links and
disks with 54 s of work, and it skipped nights with faults. We took all of that out. A fault now counts only for the time that it takes from a disk.
Of 1,200 random nights and some 40 hard ones, 51 then failed, 36 of them with faults. Most held a stopped reader's fetches until the last limit, at a disk with a few seconds of work.

**Decision.** At 59 s the scheduler lets a fetch go, unless that could collapse its disk. [The manual](../docs/internals/planning.md#no-fetch-starves) has the rule.

These are single simulated runs of the 89 nights that had a hold of 57 s or more. Makespans are against the code before.

| A fetch goes at 59 s if | Nights that fail | Mean makespan | Worst |
|---|---|---|---|
| Never | 51 | | |
| Its disk has under a minute of work at that moment | 14 | +3.8% | +105% |
| Its disk has not had a minute's work since it came | 18 | +0.5% | +39% |
| The same, or under 20 s now. Stuck connections go at a silent disk too | 3 | +1.4% | +38% |
| The same with 5 s | 4 | +0.8% | +50% |
| **That, and only while the disk can bear another connection** | 4 | under +0.6% | +5% |

A connection that has taken no byte for 20 s now gets its fetches whatever its disk has, since stopped readers also spoil the disk's measured rate.

With the last row but one, `knee-2`, `forty-hosts` and `huge-blocks` did not change, and `slow-disks` went from 344 to 337 s.

**What is left.** In three nights slow links keep fetches waiting at a disk that has, or seems to have, no room for them. The fourth is the collapse after [the last limit](last-limit.md) with 8 MB.
Letting more go made it worse: seed 700000006577 then had 5,145 holds of a minute in place of 2,090. That night is sensitive in any case. With 20, 100, 500 and 4,000 MB in place of its 5, the rule costs it 18, 8, 5 and 2%,
and only the last has no such hold. The first two have more than before.

Of 3,000 fresh nights, none without faults failed. Nine with faults did, and six of those still do, such as seeds 5000802 and 5001991. Where we traced them, a dead or slow network had made
the disk seem far slower than it is, or had filled its places.

`ExcusingAudit` is the old audit, kept so that those three nights get no worse.
