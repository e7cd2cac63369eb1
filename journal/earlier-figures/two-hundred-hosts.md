# A night on 200 hosts

`scenarios/two-hundred-hosts.yaml` was [replayed](../../lab/harness/README.md#separate-machines) once under each policy, with mutual
TLS. Each of 200 machines had one host, with a real supervisor and agent. Of these, 126 had one vCPU, 60 had two, and 14 had three
and also ran a switch. The controllers had three more machines. Between 23 and 57 s into the night, the leader's machine lost power, then
the machine of one rack's first relay, and then another rack was cut off for about 11 s. `local` has no leader to lose.

| | `local` | `foreflow` |
|---|---|---|
| Makespan | 186 s | 172 s |
| Makespan, simulated with no faults | 105 s | 98 s |
| Mean job | 113 s | 75 s |
| Mean job, simulated | 45 s | 28 s |
| Bytes verified | All | All |
| The slowest fetch of the night | 81 s | 115 s |
| The longest that a fetch waited at an idle disk | 2.9 s | 5.6 s |

**The machines still set part of the pace.** Both nights took 1.75 times as long as their models, of which the faults explain only some. When sampled, the median
machine was 54% busy, but some hosts and at least two leaves' machines were at 97% or more. On ten hosts on one machine, a night of the same scale
took 49.3 and 49.5 s, against 49.7 and 49.3 simulated. The rest is of the `foreflow` run.

| | |
|---|---|
| The leader loses power | Every agent had a lease from its successor within 0.9 s |
| A relay's machine loses power | Its rack was already using the other relay, so this did not test a change of relay |
| The cut-off rack is joined again | All its agents had leases within 2 s |
| Fetches that were open during the faults, as their serving agents timed them | Median 0.35 s, 99th percentile 27 s, longest 113 s. At other times 0.33, 13 and 63 s |
| The leader's processor time, as its own machine reported it | 1.3 to 2.0 cores for most of the night, and at most 2.7 |
| Lapses | 4,875. Four in five came in 23 moments when half of the agents or more lapsed together. A night in the lab runs controllers with the serial collector, whose pauses may be why. The storms on this page have the shipped JVM options |

Both histories were checked against every promise, across 440,000 blocks each, which include the warm-up's. That of `local` passed. Under
`foreflow`, durability, epochs and bytes held, with 75,466 transfers live across failovers. The times of the faults were not
in the history, so the time to fall back was not judged from them. **One check failed.** Seventy seconds after the last fault, one disk stood idle for
5.6 s with fetches waiting, where 5 s are allowed. One slow reader held that disk's only open place. The gate [now goes past such a reader](../disk-gate.md#one-slow-reader-at-a-limit-of-one),
but this night has not been repeated with that rule. No disk stood idle for 5 s during the faults.
