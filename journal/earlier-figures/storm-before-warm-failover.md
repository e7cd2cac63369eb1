# Storms and nights before the warm failover

The nights had the feed, with sockets between relays and agents, and every holder announced each transfer. Unless a section says otherwise, all processes ran on one otherwise idle virtual machine:
32 vCPUs of an AMD EPYC, 128 GB, Java 17, and one disk for all three controllers, with fsync on. Times are in ms, and a cell with three figures gives three runs.

## A busy night

    ./foreflow bench storm --reducers-per-s 480 --repeat 10

There are 2,400 hosts with mutual TLS, and storms of 400,000 at one instant. Each run timed 5,400 to 6,900 reducers. All were placed, with no refusal and no election.
In the third run the machine often waited for its host's processors.

| From when it was due | p50 | p99 | Max |
|---|---|---|---|
| A reducer is placed at its last holder | 16, 17, 30 | 182, 62, 332 | 312, 339, 476 |
| Its large blocks are acknowledged | 42, 44, 73 | 250, 130, 232 | 272, 171, 318 |
| The load generator's slowest thread runs | 3, 3, 9 | 86, 32, 141 | 171, 117, 212 |
| A storm's fetch is placed and acknowledged | 47, 47, 65 | 114, 145, 514 | 163, 176, 552 |
| The load generator hands it to its client, which places it at once | | 90, 107, 487 | |

There were 10,105, 2,026 and 7,229 lapses, and in each run the generator stalled for long enough to cause them. It used 15 to 16 cores, and the leader 3.3 to 3.4.

### With the leader killed

    ./foreflow bench storm --reducers-per-s 480 --repeat 3 --fault kill

In one run, about 980,000 transfers were live, and none was lost. All nodes had fallen back after 163 ms, and **every live transfer was placed again after 1,233 ms, where 1 s is promised**. The generator lagged by up to 470 ms.

## Larger nights

    ./foreflow bench storm --hosts 5000 --reducers-per-s 1000 --fetches 1000000 --spread 2s --repeat 3
    ./foreflow bench storm --hosts 10000 --reducers-per-s 2000 --fetches 2000000 --spread 2s --repeat 3

Both overload the machine, so they show how the system degrades and not how quick the leader is. Each is one run, with TLS.

| Hosts | Result |
|---|---|
| 5,000 | Everything was placed and acknowledged, with 109,086 lapses and no election. A reducer was placed after 199 ms at the median and 1,235 at the 99th percentile, where the generator lagged by 621. The leader used 4.6 cores, and the generator 19.7 |
| 10,000 | Every agent had had a lease after 110 s, with 167,494 lapses. No storm had settled when the run was stopped 90 s later |

The sections below were measured with version 1 of [the control protocol](../../docs/internals/protocol.md), which had no feed and sent each transfer an assignment.

## Latency

    ./foreflow bench storm

These are storms alone, with no night and no TLS: 20 of 400,000 fetches at one instant, on 2,400 hosts. In one run on the slower machine, a fetch was both placed and acknowledged after 44 ms at the median, 68 at the
99th percentile and 88 at most, with no lapse. At that percentile the generator itself was 46 ms late, and the leader used 1.8 cores. [The journal](../true-storm-benchmark.md#storms-alone) has quicker runs on another machine.

## A large failover

    ./foreflow bench storm --live 11600000 --fetches 725000 --repeat 17 --spread 1s --fault kill

**With 11,600,000 live transfers, a failover takes more than the promised second.** These are three runs with no night. Nothing was lost.

| | |
|---|---|
| All have fallen back after | 160 to 161 ms |
| All are placed again after | 1,512, 1,372, 1,472 ms |
| Lapses, of which the kill explains about 2,460 | 3,193, 2,716, 3,612 |

## Memory and disk

    ./foreflow bench storm --live 10000000 --repeat 1750

This run had no night and no relays, and an encoding of transfers that is about twice as large as today's. It took 33 minutes, on 12 vCPUs of a busy machine. Of the leader's 4 GB heap, this much was in use after a collection:

| Sixth of the run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Median heap, MB | 715 | 758 | 752 | 756 | 771 | 770 |
| Most on disk, MB | 352 | 264 | 264 | 267 | 283 | 266 |

Short of cores, its p99 was 65 ms, with 1,976 lapses and no election.

## Separate machines

Three controllers ran on virtual machines of 8 vCPUs, and each of 60 racks, with its 40 agents and its relay, on one of 2
vCPUs. There was mutual TLS and fsync, and no night. The machines were shared with other tenants, who at times took
one to three cores of a controller, and their network was a tunnel in user space whose speed varied. In every storm, every
transfer was acknowledged and assigned, and no leader changed unless it was killed.

    foreflow bench layout --controllers ctl0,ctl1,ctl2 --loads rack0,...,rack59 --out storm
    foreflow bench storm --cluster storm/cluster.yaml [--spread 1s]

Each figure is of a run of 20 storms of 400,000 transfers, on a cluster that was started afresh.

| Storm | p50 | p99 | Max | Lapses |
|---|---|---|---|---|
| Over 1 s | 23, 33, 35 | 39, 117, 77 | 95, 711, 286 | 10, 2,209, 77 |
| At one instant | 45, 44, 49 | 67, 80, 90 | 75, 91, 191 | 40, 0, 2,539 |

In the second and third runs over 1 s nearly every storm was slower than in the first, for no known cause. In the runs at one instant the leader's heap could grow in mid-run,
which cost every lease once, and in the third that fell among these storms.

| | Each run |
|---|---|
| The leader is killed in mid-storm: all have fallen back after | 192, 179, 169, 178, 187 ms |
| All 800,000 live transfers are placed again after | 748, 873, 633, 825, 949 ms |
| Packets a second at the idle leader, in and out together | 7,290, 7,760, 9,900 |
| The idle leader's processor time | 0.9, 0.9, 1.3 cores |

[The large failover](#a-large-failover) took 5.4 s on these machines, with a heap that starts at 4 GB, and agents lost their leases several times meanwhile. Nothing
was lost.

### What that network could carry

[A small program](../../experiments/network-floor/README.md) timed it from the leader's machine, with no TLS, disk or decoding. That was on other
machines of the same kind. On those above, 4 bytes a transfer reached both followers in 29 ms.

| Messages a second, each way | 5,000 | 20,000 | 40,000 | 120,000 |
|---|---|---|---|---|
| Round trip to a rack, p50 / p99 in ms | 3 / 11 | 12 / 23 | 41 / 63 | 89 / 162 |

| Bytes for each of 400,000 transfers | 0 | 2 | 4 | 7 | 10 |
|---|---|---|---|---|---|
| In from all racks, p50 in ms | 13 | 11 | 11 | 18 | 20 |
| To both followers | 7 | 27 | 47 | 73 | 95 |
| Out to all racks | 12 | 12 | 19 | 18 | 24 |

A transfer takes about 4.7 bytes in the log, so copying a storm to the followers takes 53 ms. With one round trip to the racks,
the floor for a storm of one instant is about 56 ms. A storm over 1 s needs two round trips, which is 6 ms at the median and
about 20 ms at the 99th percentile.
