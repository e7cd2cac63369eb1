# Storms and nights before cheaper leases

Nonces travelled inside TLS, a new planner could put off its work, and the load generator had 16 threads. The machine had 32 vCPUs. Times are in ms, and a cell with three figures gives three runs.

## A busy night

    ./foreflow bench storm --reducers-per-s 480 --repeat 10

There are 2,400 hosts, and storms of 400,000 at one instant. Everything was placed, with no refusal and no election.

| From when it was due | p50 | p99 | Max |
|---|---|---|---|
| A reducer is placed at its last holder | 13, 14, 14 | 33, 76, 60 | 88, 169, 101 |
| Its large blocks are acknowledged | 17, 18, 18 | 55, 160, 107 | 83, 181, 108 |
| The load generator's slowest thread runs | 1, 1, 3 | 13, 22, 15 | 23, 51, 27 |

There were 47, 220 and 0 lapses. The leader used 2.4 to 2.5 cores, and the load generator 4.9 to 5.7.

## Latency

These are the storms of the same runs. Most of the tail passes before a fetch leaves the load generator.

| From when a fetch was due | p50 | p99 | Max |
|---|---|---|---|
| The load generator hands it to its client, which places it at once | 14, 15, 15 | 53, 202, 137 | 71, 259, 241 |
| It is acknowledged | 40, 41, 43 | 77, 230, 167 | 95, 287, 255 |

## A failover

### With the leader killed

    ./foreflow bench storm --reducers-per-s 480 --repeat 3 --fault kill

There were 1.3 million live transfers, and none was lost. The steps are from a build that logged their times.

| From the kill | Each run |
|---|---|
| All nodes have fallen back | 157, 157, 152 |
| Another replica leads | 227, 216, 221 |
| Every node has its new session | 455, 451, 488 |
| The last lease lapses again | 681, 696, 734 |
| The longest that any reducer waited to be placed | 503, 509, 760 |
| Lapses, of which the kill explains 2,464 | 2,765, 3,571, 4,887 |

`placed_again_ms` was about 1,650 in all three, because the benchmark then noticed only a session's second plan. It has not been measured since.

### A large failover

    ./foreflow bench storm --reducers-per-s 480 --live 50000000 --fetches 2500000 --spread 2s --repeat 21 --fault kill

In one run, 51.7 million transfers were live, and none was lost. They took 1.6 GB of the leader's 4 GB heap. Another replica led after 228 ms, and every node had its new session after 535.
**Leases went on lapsing until 1,106 ms**, and 1,808 lapsed for a moment more at 11.8 s. The leader used 4.3 cores while the ledger filled, and the run had 33,444 lapses.
Another run was stopped at 47 million. Its second storm had a p99 of 4.4 s, with 24,540 lapses, and its others 25 to 70 ms.

## Larger nights

    ./foreflow bench storm --hosts 10000 --reducers-per-s 2000 --fetches 2000000 --spread 2s --repeat 4

In one run every agent had had a lease within 79 s, after 52,298 lapses. A load process then stopped answering, before the first storm. One machine cannot play this size.

## A long run

    ./foreflow bench storm --hosts 240 --reducers-per-s 480 --fetches 200000 --spread 10s --repeat 270

On a machine whose load from other work reached 200, the first leader kept office for all 47 minutes until the run was stopped. There were 60,000 lapses. An earlier run of 600 hosts had four elections in a minute in which
the machine was so busy that almost no lease lasted, and each leader gave up office.
