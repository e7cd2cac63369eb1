# The night on a flat cluster

These have one disk a host, two replicas, a network with no limit, and tables a third larger.

**Direct** is Spark alone. All had the best settings that [an incomplete search](../../warehouse-night.md#the-rivals-settings) found for it: no I/O scheduler, 128 server
threads, four connections to each server, buffers of 1 MB, and no wait for locality. Direct also had 2 MB of read-ahead, and DataNodes that drop pages behind their reads and writes.
**Foreflow** had 1 MB of read-ahead, its defaults, [the DataNodes' hook](../../../docs/tables.md), and a controller with no history.

### On spindles

One virtual machine with 32 cores of an AMD EPYC held a master and six workers of 4 cores. Each worker had a [spindle](../../../lab/spindle/README.md) of 150 MB/s, and
800 MB for its page cache and its agent together. The workers shared one kernel, and so one page cache. Foreflow was at 76d896f3. Release 0.2.0 is a proxy that schedules no tables, and ran only twice.

    benchmark.py --hosts 6 --disk DIR --attribute night-11/direct,foreflow,foreflow@old

| | Direct | Foreflow | Gain, by the medians | Release 0.2.0 |
|---|---|---|---|---|
| Makespan | 161.4, 156.1, 157.3 | 151.8, 134.1, 138.7 | 1.13 | 176.4, 213.3 |
| Mean job | 42.3, 39.4, 38.5 | 38.6, 33.8, 33.3 | 1.17 | 43.1, 50.6 |
| Tiny jobs | 6.1, 5.3, 4.6 | 4.8, 4.5, 4.0 | 1.18 | 5.1, 4.7 |
| A fetch, at the 99th percentile | 3.7, 3.6, 4.2 | 2.7, 2.2, 1.8 | 1.67 | 3.0, 3.5 |

Other tenants took 4% of the processor time in direct's first run, and 2% in Foreflow's.

| Medians | Direct | Foreflow |
|---|---|---|
| Read from disk, where tasks need 44.2 GB | 40.3 GB | 34.9 GB |
| Written, where they need 36.2 GB | 36.2 GB | 36.5 GB |
| Disks are busy | 84% | 79% |
| A disk seeks for | 49 s | 34 s |
| Of that, to read tables | 22 s | 12 s |
| To read shuffles | 18 s | 11 s |
| To write | 10 s | 10 s |
| Cores are busy | 56% | 76% |
| Tasks wait to read tables | 43% | 35% |
| Tasks wait to read shuffles | 25% | 18% |
| Page cache | 612 MB | 511 MB |
| An agent's memory, and its processor time | | 78 MB, 22 s |

- The disks could move each byte once in 89 s, which would be a gain of 1.77 times. Foreflow takes 1.56 times that floor.
- **The cores are nearly as busy as the disks**, for about 100 s, so fewer seeks would not gain their whole time. [The journal](../../where-the-night-goes.md) accounts for both.
- **The agent's own memory comes out of the page cache.** That weighs far more here than on a host with tens of GB.

### On separate machines

Each of six virtual machines had 4 cores, the same 800 MB, and a disk capped at 150 operations and 120 MiB a second, each way. The agents were of an earlier build, 445dd4e3, and ran as another user than Spark and HDFS.

    benchmark.py --master m --workers w1,w2,w3,w4,w5,w6 --disk DIR --disk-mb-s 126 --another-user night-7/foreflow,direct

| | Direct | Foreflow | Gain, by the medians |
|---|---|---|---|
| Makespan | 157.2, 171.1, 149.0 | 133.7, 131.6, 132.4 | 1.19 |
| Mean job | 38.6, 41.2, 37.3 | 33.3, 33.7, 34.6 | 1.15 |
| Tiny jobs | 3.7, 3.9, 3.2 | 4.6, 4.9, 4.6 | **0.80** |

- **Tiny jobs lose here**, because they mostly wait for a core. The cores were 80% busy, against 65% under direct Spark.
- With 1 MB of read-ahead, direct Spark took 168 s in one run. With 4 MB it took 191 and 200 s on seed 1.
- **With memory for nearly all shuffles there was no gain.** With 2,000 MB it took 122 s, and [a still earlier build](../../one-order.md#the-questions-for-separate-machines) 125, in one run each.
