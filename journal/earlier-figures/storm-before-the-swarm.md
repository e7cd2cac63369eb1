# Storms and busy nights, before the swarm

The manual had these figures at commit d8f4f864. That benchmark had four disks a host, no small shuffles and no known jobs.

This page measures how soon the controller guides transfers, with [`foreflow bench storm`](../../lab/harness/storm-benchmark.md), which defines the terms. A **storm** is a burst of hundreds of
thousands of announced transfers. A **night** is the steady start of reducers around it. A **lapse** is one agent or switch losing its lease once, which makes it fall back to
default routing until its lease is renewed.

**On the worst of three busy nights of 2,400 hosts, with storms of 400,000 fetches in a second, every fetch was placed within 7 ms and acknowledged within 37 while the leader lived. No lease lapsed without a fault, and a failover took 409 ms.**
A reducer was placed in 31 ms at the 99th percentile, where the aim is 25. With 50 million live transfers a failover took 2.5 s, and a leader with 8 vCPUs does not serve a night of 10,000 hosts.
Jobs do not wait for placement: until a host has the news, it neither steers that reducer's blocks nor reads them ahead.

Unless a section says otherwise, all processes ran on one otherwise idle virtual machine: 32 vCPUs of an AMD EPYC, 128 GB, Java 17, and one disk for all three controllers, with fsync and mutual TLS.
Agents reach their relays [in memory](../../lab/harness/storm-benchmark.md#what-is-real-and-what-is-not). Times are in ms, and a cell with three figures gives three runs.
The sections from "A large failover" on were measured with earlier builds, whose load generator [stalled](../bugs/storm-generator-stalls.md) and started a storm's reducers 300 ms early.

## A busy night

    ./foreflow bench storm --reducers-per-s 480 --repeat 10 --fault kill --spread 1s

There are 2,400 hosts, and ten storms of 400,000 fetches, each within one second. The leader is killed in the last. All three runs were [valid](../../lab/harness/storm-benchmark.md#when-the-load-generator-sets-the-pace),
with the load generator at most 38 ms late. Everything was placed, with no refusal, and with no lapse or election but the kill's. The first run was the worst.

| Before the kill, from when it was due | p50 | p99 | Max |
|---|---|---|---|
| A storm's fetch is placed | 0.1, 0.1, 0.1 | 1.4, 1.4, 1.5 | 6.8, 6.3, 6.7 |
| It is acknowledged | 14, 14, 14 | 22, 22, 23 | 37, 33, 31 |
| A reducer is placed at its last holder | 13, 13, 13 | 31, 24, 27 | 57, 45, 51 |

An agent with a lease places a fetch by the plan that it holds, so the first row is only the load generator's lag. The leader used 2.6 to 2.7 cores, and the load generator 5.8 to 6.0.

## Latency

    ./foreflow bench storm --reducers-per-s 480 --repeat 10 --fault kill

Here all 400,000 fetches are due at one instant, which is more than one machine can play. **Only the second run was valid:** the load generator was up to 61, 43 and 54 ms late.

| Before the kill | p50 | p99 | Max |
|---|---|---|---|
| From due until the load generator hands a fetch to its client, which places it at once | 11, 11, 10 | 41, 35, 37 | 49, 43, 54 |
| From then until it is acknowledged | 33, 31, 30 | 72, 48, 60 | 84, 61, 72 |
| From due until it is acknowledged | 47, 44, 43 | 85, 64, 74 | 93, 65, 76 |
| From when a reducer is due until it is placed | 13, 13, 13 | 42, 37, 34 | 54, 51, 46 |

No lease lapsed before the kill.

## Balance

`StormBalanceTest` gives the benchmark's ten storms to the real planner, with no network. The figure is the busiest link's bytes over the least possible, in the worst storm.

| Transfers | Placed | Hashed | Paths that the leader sent, of 400,000 |
|---|---|---|---|
| Of the benchmark's sizes | 1.007 | 1.029 | At most 2,533 |
| All of one size | 1.009 | 1.026 | At most 2,246 |

On real processes, the worst storm before the kill gave 1.005 to 1.010 in the nights above, and 1.013 to 1.017 with storms of one instant. Counting the storm with the kill, the worst were 1.015 and 1.025.

## A failover

### With the leader killed

These are the last storms of the same runs. No transfer was lost.

| From the kill | Storms of one second | Storms of one instant |
|---|---|---|
| All nodes have fallen back | 149, 159, 159 | 154, 162, 154 |
| Every transfer is placed again | 409, 394, 387 | 469, 455, 390 |
| The longest that any reducer waited to be placed | 430, 388, 398 | 472, 467, 430 |
| Lapses beyond the 2,464 that the kill explains | 0, 0, 0 | 7, 0, 0 |

### A large failover

    ./foreflow bench storm --reducers-per-s 480 --live 50000000 --fetches 2500000 --spread 2s --repeat 21 --fault kill

In one run, 51.7 million transfers were live, and none was lost. They took 1.6 GB of the leader's 4 GB heap. Every node had its new session within 550 ms.
**The new planner then fell up to 660 ms behind the storm, so its leases ended, and a second election followed. Everything was placed again after 2,515 ms.**
The leader used 4.0 cores while the ledger filled. The run had 30,542 lapses, and the load generator was up to 817 ms late.

## Larger nights

    ./foreflow bench storm --hosts 10000 --reducers-per-s 2000 --fetches 2000000 --spread 2s --repeat 4

One machine cannot play this size. In two runs the load generator was seconds late before the first storm.

It was run once on separate machines of 8 vCPUs: three controllers, and ten that played 1,000 hosts each. **The leader did not keep up.**

| | The leader's cores | Its machine's, with the network's tunnel | Outcome |
|---|---|---|---|
| All agents have joined | 2.5 | 4.1 | |
| The night, before any storm | 3.9 to 5.4 | 5.4 to 7.0 | Beats took up to 127 ms, and most leases lapsed every few seconds |
| The first storm | 4.5 | 6.3 | The planner fell 1.8 s behind and the heap filled. Office changed hands eight times in 75 s |

That storm settled, with a p99 of 18.8 s and 534,782 lapses by then, and the run was stopped.

## A long run

    ./foreflow bench storm --hosts 240 --reducers-per-s 48 --fetches 200000 --spread 10s --repeat 325

This took 61 minutes and 2.5 cores, beside builds, tests and other benchmarks that kept the machine's load at 14 to 240, and 93 at the median. Nothing was lost, and the leader ended with 218 MB of heap and 69 MB of disk.
**There were two elections**, whose causes were not recorded. Of 25,362 lapses, 10,000 came in one half-minute at a load of 185, when reducers waited up to 5.8 s. No hour has been run on an idle machine.

## Separate machines

    foreflow bench layout --controllers ctl0,ctl1,ctl2 --loads load0,...,load5 --out storm
    foreflow bench storm --cluster storm/cluster.yaml --reducers-per-s 480 --repeat 10

This build still sent nonces inside TLS. Three controllers had virtual machines of 8 vCPUs, and six of 4 vCPUs played 400 hosts each. Their network was a tunnel in user space, whose speed varies. The three runs followed each other on the same processes, with no election.

| From when it was due | p50 | p99 | Max |
|---|---|---|---|
| A reducer is placed | 26, 20, 19 | 2,703, 313, 58 | 2,910, 432, 130 |
| Its large blocks are acknowledged | 37, 29, 29 | 548, 222, 77 | 824, 246, 89 |
| A storm's fetch is acknowledged | 44, 41, 44 | 195, 295, 91 | 436, 520, 186 |
| The load generator hands it to its client | 11, 11, 11 | 158, 253, 60 | 403, 502, 152 |
| Its slowest thread runs | 4, 2, 2 | 139, 27, 16 | 221, 49, 40 |

There were 2,044, 492 and 56 lapses. In three more runs the leader was killed. Nothing was lost, all fell back within 156 ms, and the longest that a reducer waited was 1,552, 1,278 and 509 ms.

### What that network could carry

[A small program](../../experiments/network-floor/README.md) timed it from one controller's machine, with no TLS, disk or decoding.

| Messages a second, each way | 5,000 | 20,000 | 40,000 | 120,000 |
|---|---|---|---|---|
| Round trip to a rack, p50 / p99 | 5 / 20 | 5 / 34 | 20 / 71 | 21 / 149 |

Relays send the leader up to 12,000 packets a second. News takes one round trip, and waits up to 15 ms for its trunk's packet and the next beat. That is 35 to 49 ms at the 99th percentile for one rack, and a reducer
counts by its last. A storm's 1.6 MB took 8 ms to come in and 15 to reach both followers at the median, and 16 and 32 at the 99th percentile. So this network leaves no room under 50 ms, but does not explain the two worse runs.
