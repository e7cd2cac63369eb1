# Storms

[storm-benchmark.md](../../lab/harness/storm-benchmark.md) says what `foreflow bench storm` does. Unless a section says otherwise, all
its processes ran on one otherwise idle virtual machine: 32 vCPUs of an AMD EPYC, 128 GB, and one disk for all three
controllers, with fsync on. In every run below, every transfer was acknowledged and had a valid path and pacing.

## Latency

Times are in ms, from when a fetch was due until its agent held both answers. There are 2,400 agents and 400,000 fetches
unless the options say otherwise. Figures cover all 20 storms of a run, the first included. Several figures are several runs.

| Options | p50 | p99 | Max | First storm's max | Lapses | Target |
|---|---|---|---|---|---|---|
| `--spread 1s` | 4.4 | 12 | 36 | 32 | 0 | p99 25, max 50: met |
| `--spread 1s --sizes-first` | 4.1 | 10 | 37 | 21 | 0 | The same: met |
| none: one instant | 32, 29, 27 | 62, 43, 40 | 68, 47, 47 | 68, 39, 42 | 0 | p99 50: **met in two runs of three**. First storm 100: met |
| `--live 10000000 --repeat 45 --sizes-first` | 29 | 41 | 49 | 45 | 0 | Max 50, with snapshots: met |
| `--hosts 10000 --fetches 2000000 --spread 2s` | 8.0, 7.6, 8.1 | 107, 25, 32 | 2,086, 439, 401 | 2,086, 49, 47 | 12,867, 603, 112 | p99 50: **met in two runs of three**. No lapse: **missed** |

Both runs that missed were their commit's first on a newly started machine, and in both the first storm was the slowest.
The cause may be memory that the machine had never touched.

With 10,000 hosts the benchmark keeps about 20 of the 32 vCPUs busy, most of them with renewals, and a stall of 70 ms at
either end is a lapse. In a storm of one instant, the load generator hands a fetch to the agent's client 12 to 27 ms late
at the 99th percentile. That is counted.

The busiest link held at most 1.010 times the least possible in any storm of the runs that were repeated, where hashing would
have left up to 1.035. The fullest leaf held 236 rules, or 996 with 10,000 hosts, and none was refused.

### Against commit 22b2b21

The repeated runs above, of c278812 with `--seed 7`, alternated with these. The others are of 2954ccc, with `--seed 8`.
Some of the gain is the load generator's, whose garbage collection no longer falls in a storm.

| 22b2b21 | p50 | p99 | First storm's max | Lapses |
|---|---|---|---|---|
| One instant | 29, 28, 28 | 94, 55, 54 | 97, 66, 65 | 0 |
| 10,000 hosts, 3 storms | 984, 73, 39 | 6,033, 3,490, 3,439 | 3,727, 2,163, 1,950 | 70,730, 25,819, 18,600 |

## Losing the leader, and overload

One run each.

| Options | Result |
|---|---|
| `--repeat 3 --fault kill` | Nothing lost. All had fallen back after 159 ms, and all 800,000 live transfers were placed again after 718 ms |
| `--repeat 3 --fault pause` | Nothing lost. 164 ms and 693 ms |
| `--fetches 4000000 --repeat 2` | No election, 3,429 refusals, and all placed within 414 ms. The leader's heap was 847 MB with 8,000,000 live. There were 56 lapses |

## Memory and disk

    ./foreflow bench storm --live 10000000 --repeat 1750

This took 33 minutes, on 12 vCPUs of a busy machine. Of the leader's 4 GB heap, this much was in use after a collection:

| Sixth of the run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Median heap, MB | 715 | 758 | 752 | 756 | 771 | 770 |
| Most on disk, MB | 352 | 264 | 264 | 267 | 283 | 266 |

Short of cores, its p99 was 65 ms, with 1,976 lapses and no election.

## Separate machines

**With 2,400 agents the targets were missed here, by far.** Three controllers ran on 8-vCPU virtual machines, and the agents
on 20 of 2 vCPUs, with mutual TLS, at commit f5d8271. Nothing was lost, and there was no election.

| Agents | Options | Storms | p50 | p99 | Max | Lapses |
|---|---|---|---|---|---|---|
| 2,400 | none | 20 | 308 | 2,771 | 4,702 | 57,813 |
| 2,400 | `--spread 1s`, three runs | 8, 3, 9 | 100, 94, 171 | 1,687, 1,075, 2,888 | 2,382, 1,522, 5,132 | 12,744, 4,912, 37,353 |
| 800 | `--fetches 133000` | 20 | 34 | 68 | 82 | 75 |
| 800 | `--fetches 133000 --spread 1s` | 20 | 16 | 35 | 68 | 30 |
| 800 | The same, three later runs | 10 | 22, 35, 30 | 121, 254, 79 | 355, 657, 150 | 211, 500, 0 |
| 800 | Commit 22b2b21, alternating with those | 10 | 21, 32, 27 | 123, 344, 176 | 290, 567, 306 | 299, 1,744, 463 |

The network was a tunnel in user space, with a round trip of 2 to 3 ms and a speed that varied between runs. One machine
could receive 298,000 small packets a second if it sent none. The leases of 2,400 agents alone are 65,000 a second in and
40,000 out, and kept the leader's tunnel thread three quarters busy. In a storm the tunnel dropped up to 8,900 outgoing packets
a second, at no more than 59 MB/s, while each of the controller's I/O threads was a third busy. So give the leader a network that
carries well over 100,000 packets a second for 2,400 agents, and drops none.
