# Auditing the promises

**Problem.** The checker, the fault scenarios and the mechanisms could share a blind spot. So the promises were listed
again from the manual alone, and a second checker was written from `docs/history` before reading the first. It was a
throwaway script, and is not kept: what it caught that `foreflow check` missed has been moved into `foreflow check`.

## What was run

All on one machine that other work kept at a load of 70 to 120 on 32 cores, so times are pessimistic. Jobs were skewed
(Zipf 0.8 to 1.5) and mixed large blocks with small ones.

| Night | Hosts | Faults | Leaders | Transfers owed across a failover | Blocks compared |
|---|---|---|---|---|---|
| Overlapping faults of every kind, two seeds | 6 | 52 | 16 | 1,653 | 19,811 |
| Random faults, with room for three rules a switch, four seeds | 4 and 6 | 330 | 70 | 4,476 | 30,672 |
| A host cut off for 130 s | 4 | 2 | 2 | 34 | 603 |
| Real Spark under overlapping faults | 4 | 10 | 4 | 355 | 3 answers |

Three of these eight runs, with 186 faults, came after the last fix. Beside them ran 1,000 new seeds of the protocol
simulation, and a cluster with TLS that was given wrong certificates, bad frames and damaged disks.

## The promises

| Promise | Result |
|---|---|
| An acknowledged transfer is known to every later leader | Held: 11,879 acknowledged, 6,518 owed, none lost |
| Cancellations have a cause, and state stays bounded | Held: 466 cancelled, 9 of them for silence. A host left forwarding plainly still had some live when its night ended, inside the 120 s |
| Epochs only rise, and a deposed leader installs nothing | Held: 158,306 messages accepted |
| Bytes are exact | Held: 51,086 blocks |
| Default routing within 200 ms | Held in 98 cases, at most 155 ms. Broken once elsewhere, after a refusal, and fixed: see below |
| No job waits for the controller | Held: every job finished, with leases for as little as half the night |
| Placement resumes within 1 s, given a healthy quorum | 18 of 20. Two took 1.1 and 1.9 s, when switches waited for a core 18% and 33% of the time |
| An agent is back within 2 s | 28 of 29. One took 2.4 s in the first of those runs. A paused one takes 1.6 to 1.9 s, so there is little room |
| Real Spark reruns no map when an agent restarts | Held, in one run with a killed and a paused agent |
| Three failures in 30 s give way to plain forwarding | Held twice. That host has no gate, and its jobs ended the night some 40 s late |
| No hold comes near a timeout | **Broken** by long queues: see below. At most 33 s in these eight runs |
| Rule tables stay within their capacity, and empty with the lease | Held |
| A node speaks only as itself, and a bad frame closes only its connection | Held in 17 cases. Any address beyond loopback needs TLS |
| With two of three disks empty the cluster waits, and `replica recover` jumps the term | Held |
| Nothing is left behind, and an agent ends with its supervisor | Held after SIGKILL, SIGINT, SIGTERM and a failed job, with nodes paused |
| Exit status 1 for a failed job or a broken promise, 2 for bad input | Held |

## Holds: one promise that did not hold

An overdue fetch only went first in line. Nothing bounded its wait, and no fault scenario had a queue long enough to show
it. The nights are in [experiments/unlimited-holds](../experiments/unlimited-holds). Simulated makespan / longest wait, in
seconds:

| Night | `stock` | No limit | Let go at 75 s | At 100 s | At 160 s (kept) |
|---|---|---|---|---|---|
| Healthy, blocks of 244 MB on average | 1378 / 1 | 492 / 121 | 1275 / 77 | 971 / 102 | 492 / 121 |
| Two uplinks 95% busy | 1294 / 1 | 1210 / 157 | 1214 / 76 | 1205 / 101 | 1216 / 160 |
| One disk at 10% | 15346 / 1 | 4102 / 3576 | 14933 / 76 | 14868 / 101 | 14699 / 161 |

Letting go collapses the disk, which lengthens the queue, so it never recovers. I took that for the price of staying inside
Spark's 120 s, and chose 100 s. That was wrong. On real processes, with a disk at 3%, Spark's client timed out 13 fetches
with the limit, 13 without it, and 16 under `stock`. Its idle timer stands behind its frame decoder, so only a whole chunk
resets it, and a collapsed disk finishes none. The simulator has no timeouts and counts any byte as progress.

Hadoop does count bytes, for 180 s. With a disk at 1%, a limit of 160 s cut real Hadoop's timed-out fetches from 6 to 1,
and the job took 308 s instead of 258. The one left was probably waiting for its block to be read whole into the cache,
which has no limit. The limit is kept, since failed fetches can rerun maps and fail jobs. The manual now states
[when holds are short](../docs/guarantees.md#holds). `hold_max_s` showed 47 s while those six fetches timed out, since it
counted only holds that ended in a release. It now counts abandoned ones too.

## What `foreflow check` missed

| Gap | Now |
|---|---|
| A refusal or a new lease ended the timing of an announcement for good | The wait starts again |
| A switch that accepted an expired nonce, or kept its rules from one lease to the next | Violations |
| `placement_gap_max_ms` ended at the first node to get a lease: 1659 ms where the last agent took 1935 | It ends at the last agent |

The first of these then found a bug in a crowded soak: a refused offer could wait behind a slow report of endings, untimed,
and agents steered up to 232 ms after it was due. The agent now times it from when its retry is due.

## A block that came twice

The check was repeated after the last change to the planner, with
`run scenarios/mixed-night.yaml --policy foreflow --faults 30 --seed 31`. Both checkers found that one reducer, among
20,792 blocks, had got one block twice and another never, and had still ended well. The fault was in the replay's client.
Spark's `TransportClient` reports a request twice when its connection resets during the send, once for the reset and once
for the failed write, and the client retried on each. The reducer counted answers and not maps. Each attempt now settles
once, and a reducer fails its job on a repeated block. The reducer's own byte check had passed this; only the history
caught it.

The same command then kept all four promises under both checkers, with 20,656 blocks. That alone proves little, since
the race is rare. In that run a hung agent took 2,035 ms to come back, which misses the 2 s; the test suite was running
beside it.

## Fault tests that were changed after failing

| Change | Verdict |
|---|---|
| The checker takes a refusal for an answer | Right, but it checked less: see above |
| The simulation counts a replaced machine as a lost disk until its successor has joined | Right. The failing seed had destroyed a majority's copies, which the promise excludes. Of 3,473 losses drawn in 1,000 seeds, 2,591 are still dealt, 399 of them on top of another |
| `tear` finds the log's end through the storage code | Right, but it had also begun to shorten the file, which no power cut does to one filled in advance. It writes zeros again |
| Killing a follower while all controllers are cut off together no longer counts as a lost quorum | Right. The checker now also ends a shared loss of quorum when any of its faults heals, which could hide a late chunk only if that is within 200 ms |
| Random faults damage a disk only when every replica has caught up, and otherwise just kill | Right. The logs of the failing soak show one holder of the entries wiped 0.4 s after the other, also wiped, had rejoined with no leader to fill it. It tests less: damage during a recovery is left to the simulation |
| A stuck planner ends leases after 1.16 s, where the test had demanded 160 ms | A change of design, when planning left the answer's path. The manual still claimed the old bound, and was corrected |
| The story that breaks "acknowledge after commit" was retimed twice | It must still fail when sabotaged and pass when not, so it is as strict |

The manual also said that a replica refuses any damage short of a torn tail. Damage anywhere in the newest log file is
taken for a torn tail. That is safe, as an old disk is. And it said that a majority of empty directories is noticed. In
that soak it was not, because they were emptied in turn, and acknowledged transfers were lost without a warning. That is
beyond the promise; the manual was corrected, and the replicas still do not notice it.

## Not checked

Power loss and clock drift; five replicas on real processes; a ledger or a backlog near its limit; Hadoop under crashes;
rolling upgrades; encrypted shuffles; the agent's memory limit; and an agent's reasons for ending a transfer.
