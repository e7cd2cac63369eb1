# Storms and busy nights, in release 0.4.0

The manual had these figures before [the leader's limit](../the-leaders-limit.md) was measured again.

This page measures how soon the controller guides transfers, with [`foreflow bench storm`](../../lab/harness/storm-benchmark.md), which defines the terms. A **storm** is a burst of hundreds of
thousands of announced transfers. A **night** is the steady start of reducers around it. A **lapse** is one agent or switch losing its lease once, which makes it fall back to
default routing until its lease is renewed.

**One leader serves a busy night of 5,000 hosts of 24 disks on under 5 cores. At the 99th percentile a reducer is placed in 20 ms, and a storm's fetch is acknowledged in 26. A failover takes up to 0.43 s.
The largest valid run had 7,500 hosts, and some lapses. At 10,000 the leader keeps leadership and loses nothing, but leases lapse again and again**, in a run that was too large for its one machine.
Jobs do not wait for placement: until a host has the news, it neither steers that reducer's blocks nor reads them ahead.

The code was that of commit 0e028c79, with [later changes and a patch that times threads](../../experiments/ten-thousand-hosts). All processes ran on one virtual machine of their own: 32 vCPUs of an AMD EPYC, 64 GB, Java 17, and one disk for all three controllers, with fsync and mutual TLS.
Setting `/sys/kernel/mm/transparent_hugepage/shmem_enabled` to `always` gave the heaps huge pages. Such machines differ in speed by up to twofold. Times are in ms.

## A busy night

    ./foreflow bench storm --hosts 5000 --reducers-per-s 1000 --fetches 1000000 --spread 2s --repeat 8 --fault kill

Reducers and fetches are in proportion to the hosts. The night has 50 applications for each host, and the leader has learnt three earlier nights. A fifth of the reducers read small shuffles, which few hosts hold.
Everything was placed, with no refusal, and with no election but the kill's.

Seeds 1 to 3 ran once at each size, and a cell gives the two [valid](../../lab/harness/storm-benchmark.md#when-the-load-generator-sets-the-pace) runs. In seed 2 the load generator stalled, for 69 ms at 2,400 hosts and 2.5 s at 5,000.
A reducer then took 31 and 3,072 ms at the 99th percentile, and there were 92 and 6,719 lapses.

### Latency

| Before the kill | 2,400 hosts | 5,000 hosts |
|---|---|---|
| A reducer is placed at its last holder, p50 / p99 / max | 8 / 14 / 18, 9 / 15 / 22 | 11 / 18 / 34, 11 / 20 / 31 |
| A storm's fetch is placed and acknowledged, p50 / p99 / max | 12 / 19 / 33, 13 / 20 / 29 | 16 / 23 / 34, 16 / 26 / 43 |
| Lapses in the night | 0, 0 | 0, 0 |
| Lapses before it, while the hosts joined and the earlier nights were stored | 12,339, 3,582 | 9, 13,190 |
| The leader's cores | 2.4, 2.9 | 4.8, 4.5 |
| Its heap after a collection, at most, in GB | 1.1, 1.2 | 2.1, 1.7 |

[The journal](../ten-thousand-hosts.md#where-the-time-goes) divides such times among their stages.

### A failover

The leader was killed amid the last storm. No transfer was lost.

| From the kill | 2,400 hosts | 5,000 hosts |
|---|---|---|
| Live transfers, in millions | 2.4, 2.3 | 6.8, 6.8 |
| All nodes have fallen back | 104, 116 | 125, 115 |
| Every transfer is placed again | 209, 235 | 317, 425 |
| Lapses beyond the one for each node that the kill explains | 0, 0 | 0, 3,577 |

## Balance

`StormBalanceTest` gives ten storms of 400,000 fetches to the real planner, with no network. The figure is the busiest link's bytes over the least possible, in the worst storm.

| Transfers | Placed | Hashed | Paths that the leader sent, of 400,000 |
|---|---|---|---|
| Of the benchmark's sizes | 1.007 | 1.029 | At most 2,533 |
| All of one size | 1.009 | 1.026 | At most 2,246 |

In the nights above, the worst storm gave 1.007 at 2,400 hosts, and 1.013 and 1.023 at 5,000.

## Larger nights

These had `--earlier-nights 0`, and the largest also `--live 40000000 --repeat 21`. At 7,500 hosts one run of three was valid. In the others the load generator was up to 0.5 s late, a reducer took 104 and 648 ms, and there were 1,667 and 11,342 lapses.
**The run of 10,000 was not valid**, so its times are only upper bounds.

| Before the kill | 7,500 hosts | 10,000 hosts | The aim for 10,000 |
|---|---|---|---|
| A reducer is placed, p50 / p99 | 12 / 26 | 28 / 1,762 | p99 of 25 |
| A storm's fetch is placed and acknowledged, p50 / p99 | 17 / 31 | 29 / 1,245 | p99 of 50 |
| Lapses / elections | 123 / 0 | 215,098 / 0 | 0 / 0 |
| The busiest link over the least possible | 1.012 | 1.014 | 1.015 |
| The leader's cores, on average / in its busiest second | 5.4 / 7.2 | 6.3 / 9.8 | 8 |
| Its heap after a collection, at most, in GB | 2.2 | 4.4 | |
| The load generator's cores / the most that it was late | 11.7 / 38 | 15.7 / 1,294 | |

### A large failover

| The leader is killed | 7,500 hosts | 10,000 hosts | The aim for 10,000 |
|---|---|---|---|
| Live transfers, in millions / those lost | 11.6 / 0 | 52.5 / 0 | 50 / 0 |
| All nodes have fallen back | 137 | 73, but their leases were already short | 200 |
| Every transfer is placed again, and stays so until the storm has settled | 716 | 4,591 | 500 |
| Lapses beyond those that the kill explains | 542 | 75,400 | |
| Elections | 1 | 1 | 1 |

### Overload

This is of commit f3a12ef0, in runs that were not valid. At twice the load for 10 s, 5,000 hosts had 10,435 lapses, no refusal and no election, and were served promptly from the moment that it ended. That was not tried at 10,000.
On a machine that was a quarter withheld, and with the load generator at a lower priority, 10,000 hosts collapsed: they dialled again by the thousand, and leadership moved three times in a minute.

## Not repeated with this benchmark

These were measured on [a lighter night](storm-before-the-swarm.md), with four disks a host, no small shuffles and no known jobs. All its reducers read wide shuffles, so its figures and those above cannot be compared.

### A long run

An hour on 240 hosts, beside other work that overloaded the machine, lost nothing and had two elections.

### Separate machines

On 2,400 hosts and nine virtual machines joined by a tunnel, three runs placed a reducer in 58, 313 and 2,703 ms at the 99th percentile. That network alone needed 35 to 49.
