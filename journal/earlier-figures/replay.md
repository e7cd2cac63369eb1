# Replayed nights on real processes

    ./foreflow run scenarios/lab-night.yaml --out out/night
    ./foreflow run scenarios/lab-degraded.yaml --out out/degraded

Both are 30 jobs and 600 GB on 24 hosts, at seed 1, on an otherwise idle AMD EPYC with 32 vCPUs and 128 GB. Every run is listed. Every byte
was verified, no promise was broken and `emulation_valid` was true in all of them.

| Scenario | Policy | Makespan, s | Mean job, s | Simulated makespan, s | Commit |
|---|---|---|---|---|---|
| `lab-night`, bound 78.3 s | `stock` | 343.7 | 149.6 | 325.2 | cbeb344 |
| | `local` | 92.2, 92.0 | 32.2, 32.1 | 92.0 | da3a46e, alternating with the next row |
| | `foreflow` | 88.4, 88.3 | 24.4, 25.0 | 88.3 | da3a46e |
| `lab-degraded`, bound 46.0 s | `stock` | 207.2 | 91.3 | 216.9 | cbeb344 |
| | `local` | 204.2 | 87.3 | 194.5 | cbeb344 |
| | `foreflow` | 75.1, 75.5 | 25.1, 24.5 | 70.5 | da3a46e, cbeb344 |

| `foreflow` on | Against `stock` | Against `local` | Predicted | Precision | Placed |
|---|---|---|---|---|---|
| `lab-night` | 3.9 times faster | 4% faster; mean job 23% shorter | 0.999 | 1.000 | 0.999 |
| `lab-degraded` | 2.7 times faster | 2.7 times faster | 0.999 | 1.000 | 0.999 |

- On `lab-night` one disk is busy for most of the night under any gate, so ordering shortens jobs and not the night. The
  4% is [seeks saved](../read-ahead.md#blocks-of-middling-size) on that disk.
- Before requests could slip past blocks at the [emulated ports](../../lab/emulator/README.md), and on shared cores, `stock` took 327 and
  217 s, and `local` 198 s on `lab-degraded`. Commit 22b2b21 took 79.3 s there.
- `foreflow` on `lab-degraded` is 7% behind its simulation, which has no round trips and no cold JVMs.
- Under heavy crowding, earlier builds of `foreflow` took 92 s on `lab-degraded` and 134 to 182 s on `lab-night`, where
  `local` took 96 s. [The journal](../replay.md) has the cause and the change.

A night of small blocks is limited by the lab's own round trips; see [read-ahead.md](read-ahead.md).

## Against the baseline commit

    ./foreflow run scenarios/fresh-night.yaml --policy foreflow,local

Skewed jobs with large and small blocks on 16 hosts, with a bound of 30.8 s. Nothing was tuned to this night. The two commits
ran alternately on an otherwise idle machine of the same kind, and every byte was verified. The makespan has not changed, and the
mean job is 9% shorter. Each commit ran in its own lab, and the newer lab's ports hold requests up less.

| Commit | Makespan, s | Mean job, s |
|---|---|---|
| [763686c](../baseline.md) | 36.8, 36.8, 36.9 | 8.8, 8.6, 8.7 |
| 2954ccc | 36.4, 37.2, 36.4 | 7.9, 7.9, 7.9 |
| 2954ccc, under `local` | 41.4, 41.2, 41.0 | 14.2, 13.6, 13.7 |

## Forty hosts on separate machines

`scenarios/forty-hosts.yaml` is 34 jobs and 1 TB, with a bound of 76.1 s. It ran under [`foreflow scatter`](../../lab/harness/README.md#separate-machines)
with mutual TLS, and the leader was killed 35 s in and restarted 4 s later.

The machines were AMD EPYC virtual machines: 2 vCPUs for each host and each controller, 1 for the driver, and four of
4 vCPUs with a leaf and a spine each. Between two of them, one TCP connection carried 250 MB/s with a round trip of 1.3 ms.
The night, at `scale: 128`, averaged 85 MB/s in all.

| Machines for the 40 hosts | Makespan, s | Mean job, s | Predicted | Placed | Fallback, ms | Every agent guided again, ms |
|---|---|---|---|---|---|---|
| 40 | 91.7 | 35.0 | 0.98 | 0.91 | 54 | 2,479 |
| 35 | 93.2 | 42.1 | 0.97 | 0.97 | 97 | 456 |

Neither run had a failed job, a retried fetch or a broken promise. The first misses the aim of placing again within 1 s:
the new leader took office after 427 ms, and leased its first agent only at 1,247 ms. The fallback times compare clocks
of different machines, which may differ by tens of milliseconds. These runs, and those with power losses in
[faults.md](faults.md), were built with an early form of the tunnel's delayed acknowledgements.
