# A few large transfers keep moving

**Found by** the search for [why a weak link never settled](weak-link-with-room-never-settles.md), model-run, in simulation only.

**How it showed.** Six steady transfers, which each want 30 to 80% of an uplink, share four healthy ones. In 9 of 60 seeds some still move after 2 minutes, up to 22 times
in the next 4. Beside a weak link, four such transfers move in 42 of 60. These simulated hosts do not report the starts of fast transfers, as real ones do.

**Cause.** A link counts as full throughout a window if it has a queue at both ends, or over SNMP if it discards between every two refreshes. Transfers that
meet on it now and then do that too. Its mean rate is then taken for its capacity, which for one healthy link was 31%.

**Attempts that failed.** Each took the highest rate of several windows. These are the seeds, of 60, in which transfers move.

| Attempt | Healthy | Beside a weak link | Why not |
|---|---|---|---|
| None | 9 | 42 | |
| Of 2 windows | 5 | 34 | A link that fails under load is found a window later, which over SNMP is 8 to 32 readings |
| Of 4 windows | 5 | 20 | Likewise, three windows later |
| Of 32 windows, only on a link that is already weak | 9 | 3 | It does nothing for healthy links, and a weak link that gets worse is found 32 windows later |

A highest rate that fades, in place of the last, left 37 of 100 seeds moving where 71 had. It also made 50 moves in a seed of 100 small transfers that had been still.

**Fix.** The counters cannot tell, but the ledger can. A link may have been full only while it had its most transfers, and fewer then took at least their part of
its capacity. So the capacity is at most the mean rate, times the most transfers over their mean number, and the estimate falls only that far. More than four transfers count as four, which
leaves a link with many as it was. Placed transfers are counted, and also those whose starts were reported, since a real ledger mostly holds transfers that wait.

| Step, each with those above it | Seeds of 100 in which six transfers move on healthy links: SNMP, Linux |
|---|---|
| None | 26, 26 |
| That bound | 2, 8 |
| The most transfers are of the window before too, since they may have left the queue at its start | 0, 0 |

The bound at first let an occasional fast transfer hide a link that 100 slow ones kept full, in 14 of 20 seeds. Started transfers now count only for their part of the bytes.

Beside a weak link, each step of its trial also dealt the running transfers out again among the sound links. A transfer now stays on a sound path if it has started, or if its links have no more than four.

These are 100 seeds of a copy of `SteadyLoadTest`'s fabric that can also show a Linux switch's queues. Each cell has the seeds in which a running transfer moves, and the most moves in 4 minutes.

| Load | Starts reported | SNMP: before, after | Linux: before, after |
|---|---|---|---|
| 6 large transfers, healthy links | No | 26 (36), 0 | 26 (64), 0 |
| | Yes | 21 (10), 0 | 17 (37), 0 |
| 14 of 0.1 to 0.3 links each, healthy links | No | 4 (13), 0 | 7 (31), 0 |
| 4 large ones beside a weak link | No | 71 (44), 30 (16) | 68 (81), 36 (7) |
| | Yes | 23 (17), 17 (3) | 29 (35), 27 (6) |
| 10 of 0.1 to 0.3, beside a weak link | No | 19 (24), 6 (2) | 50 (42), 25 (10) |

**What that left.** While a sound link was full, a weak one was still tried, and the transfer that found it weak moved off again. Nothing else shows a repair. Ever rarer trials were thought
through and not built: a repaired link would stay unused for as long, which is worse than hashing. It ended with [derived assignments](../derived-assignments.md#fast-transfers): the transfer that tries a link now stays on it.

**Cost.** A weak link is found as soon, but with few transfers its capacity is put too high for longer. Where no starts are reported, that fabric carries up to 5% less beside a weak link. Where they are, it carries the same.
A few long transfers stay where they are when a weak link recovers. They did when a dead one returned too, [which was a mistake](repaired-link-stays-idle.md). The leader keeps about 10 kB more for each uplink. Mean makespans in seconds hardly move.

| Night | Seeds | Before | After |
|---|---|---|---|
| `sim-240-degraded` | 1 to 3 | 306.8 | 306.8 |
| `small-rule-table` | 1 to 3 | 219.2 | 219.9 |
| `shifting-load` | 1 to 3 | 200.0 | 199.6 |
| `lab-degraded` | 1 to 20 | 70.8 | 71.2 |
| `fast-40g-weak` | 1 to 8 | 55.8 | 54.2 |
| `routers-weak` | 1 to 8 | 22.0 | 22.0 |
| `fresh-night` | 1 to 3 | 34.5 | 34.7 |
| `fast-25g`, `fast-100g`, `lab-night`, `mixed-night`, `routers-healthy` | 1 to 3 | | The same |

On kernel routers, seeds 11 to 13 of `routers-weak` took 28.1, 29.3 and 28.2 s before, and 29.8, 26.5 and 27.9 s after. They took turns on 32 cores with a load of about 100.

**Test.** `SteadyLoadTest`, 12 of whose runs with a few large transfers failed before.
`aFewLargeTransfersBesideAWeakLinkStopMoving` failed until that last change.
