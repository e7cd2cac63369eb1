# Replayed nights on real processes

These nights ran in [the lab](../../../lab/harness/README.md), with real agents and controllers, and emulated disks and switches. Each has 30 jobs that
shuffle 600 GB in large blocks on 24 hosts. `lab-night` has healthy hardware, and `lab-degraded` has one weak uplink and two busy ones.
`local` is the baseline that gives each disk a first-come queue.

    ./foreflow run scenarios/lab-night.yaml --policy local,foreflow
    ./foreflow run scenarios/lab-degraded.yaml --policy local,foreflow

The figures are in seconds, at seed 1, on an AMD EPYC with 32 vCPUs and 128 GB. Every byte was verified, no promise was broken and
`emulation_valid` was true. The last row is the median of four runs on an idle machine, which took from 67.4 to 74.9 s. Each other row is one run beside
other work, in which the switches waited for a core from 27 to 57% of the time. The last column is from `simulate` with the same arguments, at commit 6be98e72. The real runs are of commit 9b87c53a or earlier.

| Scenario | Bound | Policy | Makespan | Mean job | Simulated makespan |
|---|---|---|---|---|---|
| `lab-night` | 78.3 | `local` | 93.2 | 31.6 | 92.2 |
| | | `foreflow` | **89.6** | 23.5 | 88.3 |
| `lab-degraded` | 46.0 | `local` | 197.3 | 81.7 | 189.9 |
| | | `foreflow` | **68.2** | 21.9 | 70.0 |

- On `lab-night` Foreflow ends only 4% sooner, because one disk is busy for most of the night in any order. The mean job is 26% shorter.
  The framework alone, simulated, takes 303 s.
- On `lab-degraded` it is 2.9 times as fast, by avoiding the slow uplinks. Hosts that only give their slow fetches a new hash
  (`local-adaptive`) get most of that too, and take 76 s simulated.
- Small differences in timing change `lab-degraded`'s end by several seconds. Its simulated figure under `foreflow` is the median of 24 runs with slightly
  different values of `--controller-latency` and `--tolerance`, which took from 65 to 73 s.
- In both, over 99% of large fetches' bytes were predicted, and over 99% of those between racks took their assigned paths.

Other pages have [a night of smaller blocks](../simulated.md#real-processes), and [one on 200 hosts](../two-hundred-hosts.md).
