# Auditing the promises

**Problem.** The checker, the fault scenarios and the mechanisms could share a blind spot. So the promises were listed
again from the manual alone, and a second checker was written from [the format of histories](../lab/checker/history-format.md) before reading the first. It was a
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
which has no limit. The limit is kept, since failed fetches can rerun maps and fail jobs, but now for Hadoop alone. The manual now states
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
beyond the promise. The replicas have since [learnt to notice it](vote-floor.md).

## A second audit

Seventy commits later, leases were renewed by commits, the tunnel had a memory bound, and lookups had left the event loop.
I read those changes for safety, and extended the second checker. It now also demands that:

- no nonce is echoed that was sent after a later term was led, or while the leader or its quorum was cut off. That is what
  renewal by commit could break;
- guidance comes only inside a lease, and an acknowledgement only with an answer or a `Resume`;
- each transfer that an agent calls completed was served whole, and in a replay at a size that some map wrote.

Ten breaches were planted in a real history, one at a time, and it named all ten.

### What was broken

Reading found the first three, which were new since the first audit. No fault scenario had shown them. The fourth was older.
Each now has a test that failed before its fix.

| Fault | Shown by | Fix |
|---|---|---|
| A write that failed without closing its socket, as when direct memory runs out, was dropped, and later ones went on. Counting bytes in transit had replaced the promise that raised the error | A peer got `AC` for `ABC` | The socket is reset |
| The supervisor's 15 s of repeats ran from a request's first repeat, so a long hold used them up | The request was not repeated at the agent's second death | Attempts are counted |
| With both hosts short of memory, a stalled reducer's chunk was dropped, probed for and sent again every round trip | 15,085 packets in 5 s, against 100 | Only new chunks are probed for |
| A leader that can send but not hear kept its followers quiet for 600 ms. Only then did their 300 ms begin | 969 ms until placement resumed on real processes | See below |

The 969 ms passed, but it left no room for the lease that a new leader waits out when any host is down, as one always is in
a large cluster. With one host down, 20 of 20 simulated runs missed the 1 s. The simulation had timed only a leader's death.

| A deaf leader, and one host down | Placement resumes, ms |
|---|---|
| As it was | 1,045 to 1,285 |
| Followers take their leader's trial vote for its resignation | 800 to 1,015 |
| And it steps down after 1.5 timeouts, not 2 (kept) | 650 to 850 |

The price is that a leader whose followers all stall for 450 to 600 ms is now deposed. Real processes then took 698 and 707 ms.

Renewal by commit had one doubtful case: a deposed leader's entry may be committed by its successor. That successor took
the entry before its own election, so the nonce is older than the election, and the new leader's wait covers it.

### The promises at commit 62ac50a

Eleven nights with 414 faults, [listed with their figures](earlier-figures/faults.md#the-promises), were each run once
on that commit and judged by both checkers.

| Promise | Result |
|---|---|
| An acknowledged transfer is known to every later leader | Held: 137,367 acknowledged, 43,398 owed, none lost; 1,497 cancelled, each with a cause |
| Epochs only rise, and a deposed leader installs nothing | Held: 395,446 messages accepted, under 115 leaders |
| Bytes are exact | Held: 168,563 blocks, 7 Spark answers and 2 Hadoop sorts |
| Default routing within 200 ms | Held in 122 cases, at most 172 ms |
| No job waits for the controller | Held: 235 jobs ended, and 8,393 fetches were asked for and served with no lease |
| Placement resumes within 1 s, given a healthy quorum | Held in 34 cases, at most 707 ms |
| An agent is back within 2 s, and no map is rerun | Held in 21 cases, at most 1,688 ms |
| No hold lasts a minute on a healthy disk | Held: at most 45 s |
| With two of three disks empty the cluster waits, and jobs go on | Held once |

The protocol simulation kept them for 20,000 seeds. It has too few nodes to reach the 80 ms renewal period and bounds no
memory, so 2,000 more ran with both forced by a patch, and passed.

The checkers disagreed once. Mine found three fallbacks of 0.8 to 1.8 s in the soak. Each was a follower struck while the
other was already out, and the other came back within 181 ms. The first renewals came 8 to 49 ms after that, so the leader
had its quorum again, and `foreflow check` was right. I corrected mine and judged the same histories again.

While Hadoop's containers started, nodes short of a core recorded a lease's end up to 517 ms after its nonce. They steered
nothing meanwhile, because the lease is checked for each packet.

Letting go after 160 s is now for Hadoop alone. Spark's client on a disk at 3% again timed out 13 fetches, and no map was
rerun.

### Tests that were changed

| Change | Verdict |
|---|---|
| Two `OrderTest` cases on tenants | As strict. A priority must now win outright. A large job must still neither starve behind a flood nor pass all of it |
| The two let-go tests mark their outputs as Hadoop's | The same limits, for a promise that was narrowed on purpose |
| `HttpProxyTest` no longer refuses every CONNECT | By design. Other hosts and ports are still refused |
| `SparkIT`'s split partitions moved to a larger job | Stricter than at first: it now demands that a split and a batch were fetched, and 90% precision |
| `SparkAdapterTest` waits for the watcher after a registration | A little weaker: it no longer covers a fetch that follows at once, which at worst passes ungated |

## Not checked

In neither audit: power loss and clock drift; five replicas, or over 2,000 receivers, on real processes; a ledger or a backlog
near its limit; rolling upgrades; encrypted shuffles under faults; and an agent's reasons for ending a transfer, other than
completion. Certificates, bad frames and exit statuses were checked only in the first.
