# Faults on real processes

Unless a section says otherwise, each figure is one run of commit 62ac50a, on an AMD EPYC with 32 vCPUs and 128 GB whose
other cores had other work. The faults are described in [lab.md](../../lab/harness/README.md#faults), and the promises in [guarantees.md](../../docs/guarantees.md).

## The promises

    ./foreflow run scenarios/NAME.yaml --policy foreflow --out out/NAME     # for Spark and Hadoop: demo --framework F
    ./foreflow check out/NAME

Nights marked * are in [experiments/audit-nights](../../experiments/audit-nights), with their commands. In none of these
eleven did a promise break, a job fail or a map run again. Spark's and Hadoop's answers were right, with no failed fetch.

| Night | Cores | Faults | Leaders | Transfers owed across a failover | Compared | Fallback, ms | Every agent guided again, ms |
|---|---|---|---|---|---|---|---|
| `faults` | 8 | 18 | 8 | 408 | 2,176 blocks | 153 | 553 |
| `pincers`* | 8 | 18 | 8 | 1,165 | 10,056 blocks | 172 | 526 |
| `deaf-and-gone`* | 8 | 17 | 7 | 480 | 12,312 blocks | 156 | 707 |
| `thin-memory`* | 8 | 100 | 19 | 2,433 | 13,347 blocks | 154 | 320 |
| `soak`, with `--faults 220 --seed 5302` | 8 | 220 | 54 | 8,032 | 20,448 blocks | 160 | 3,240 |
| `lab-faults` | 18 | 9 | 3 | 17,469 | 55,112 blocks | 162 | 404 |
| `leader-at-peak` | 18 | 1 | 2 | 11,957 | 55,112 blocks | 45 | 125 |
| `spark-faults`, real Spark | 10 | 4 | 2 | 359 | 3 answers | 22 | 98 |
| `spark-downloads`*, real Spark | 10 | 10 | 5 | 345 | 4 answers | 149 | 446 |
| `hadoop-faults`, real Hadoop | 10 | 7 | 3 | 187 | 1 sort | 145 | 361 |
| `hadoop-kept-connections`*, real Hadoop | 10 | 10 | 4 | 563 | 1 sort | 151 | 552 |

- Both times are the worst of their run. Fallback counts from when the lab begins to deal the fault, which can take tens of
  milliseconds. No chunk was steered more than 160 ms after its lease's nonce.
- The soak's faults overlap, so its 3.2 s includes waiting for a quorum. Where a leader was lost and the other replicas
  were healthy, 34 times in all, every agent that was itself healthy was guided again within 707 ms.
- A killed or hung agent was back within 1.7 s, in 21 cases. The longest hold was 45 s.

## A night with nine faults

    ./foreflow run scenarios/lab-faults.yaml --policy stock,foreflow --out out/faults

The jobs of `lab-night`, with the leader killed and paused, a follower wiped and rewound, all controllers cut off, a
spine killed, a leaf paused, and an agent and a machine killed. `stock` meets only the three that hit a switch or a machine.

| Policy | Makespan, s | Mean job, s | Jobs failed | Maps rerun |
|---|---|---|---|---|
| `stock` | 342.3 | 150.5 | 0 | 0 |
| `foreflow` | 89.5 | 25.7 | 0 | 0 |

That is 3.8 times faster than `stock`. Every byte was verified, and `emulation_valid` was true. With no fault the night
takes [about a second less](replay.md), on 32 cores.

## The leader dies at the peak

    ./foreflow run scenarios/leader-at-peak.yaml --policy foreflow

| `lab-night` | Makespan, s | Mean job, s | p95 job, s | Slowest fetch, s | Placed |
|---|---|---|---|---|---|
| Leader killed at 25 s | 89.3 | 24.0 | 65.3 | 45.4 | 0.998 |

No fetch was retried. The slowest fetches are those that the gate holds for more urgent jobs, with or without the fault.

## Power losses and partitions on separate machines

These runs are of an earlier build. `scenarios/forty-hosts.yaml` ran on 43 of the machines described in [replay.md](replay.md#forty-hosts-on-separate-machines).
A power loss killed a machine's processes without closing their connections, and dropped its unsynced writes.

| Fault | Struck |
|---|---|
| Power loss | Two controllers in turn, all three at once, a host, and a machine with a leaf and a spine |
| Partition of 3 s | Two controllers in turn from everything, one from its peers, all controllers one way from agents and switches, and a switch machine from the other switches and the controllers |

| Run | Makespan, s | Jobs failed | Maps rerun | Broken promises | Leaders checked | Acknowledged transfers checked |
|---|---|---|---|---|---|---|
| First, on 42 machines | 197.5 | 22 | 31 | 0 | 5 | 92,061 |
| After a fix | 132.1 | 0 | 25 | 0 | 6 | 102,096 |

The first run [found a bug](../injecting-faults.md#what-only-a-power-loss-found) that kept an agent from
starting. Maps ran again because the host lost its unsynced shuffle files. These faults were not written into the history,
so there is no fallback figure; the rule that no chunk is steered past its lease was checked all the same.
