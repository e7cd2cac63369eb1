# Spark on separate machines, with no lab

**With Linux's usual read-ahead of 128 kB, Foreflow ended shuffles 1.5 to 4.6 times sooner. But raising the kernel's
read-ahead to 8 MB gained as much or more for all but the smallest job, with no Foreflow.** On top of that, Foreflow gained nothing for one job, and for
three at once it mainly ended the smallest sooner.

Unmodified Spark 4.3 ran on virtual machines with AMD EPYC processors. Foreflow came from the release archive, with mutual
TLS, and three controllers on the master. Each worker had one virtual disk, capped at 150 operations a second. The network
was a tunnel of about 250 MB/s. The [recipe](../../experiments/real-cluster/README.md) has the commands.

Each job evicts its map outputs from the page cache, and then times its reduce stage. Direct runs and runs through Foreflow
alternated, and all are listed, in seconds, with the median in bold. Every answer was right, and no task failed.

## Read-ahead of 128 kB

Five workers with 4 vCPUs and 16 GB, and disks also capped at 100 MiB a second. Java, Foreflow and the logs were in memory.

| | Direct | Through Foreflow |
|---|---|---|
| Alone: 2.4 GB in blocks of 2 MB | 44.3, **39.1**, 28.0 | 12.6, **16.0**, 16.1 |
| Alone: 0.9 GB in blocks of 52 kB | 45.5, **32.2**, 30.1 | **7.0**, 8.3, 6.5 |
| Three at once: 0.3 GB in blocks of 1.5 MB | 23.5, 22.3, **23.2** | 12.7, **6.0**, 2.8 |
| 0.9 GB in blocks of 52 kB | 76.7, **69.5**, 64.6 | 16.8, **19.2**, 31.5 |
| 3.2 GB in blocks of 4 MB | 57.9, **60.8**, 64.8 | 40.8, 41.4, **41.1** |
| The last of the three ends | 76.7, **69.5**, 64.8 | 40.8, 41.4, **41.1** |

The first two rows are of commit 22b2b21. Its three jobs at once [went worse](../real-cluster.md): the smallest
took 41.4, 42.5 and 11.3 s, against 24.0, 38.1 and 27.4 s direct. The last direct run above had the larger read-ahead for
its final few seconds, which can only have helped it.

## Read-ahead of 8 MB

| | Direct | Through Foreflow |
|---|---|---|
| Three at once: 0.3 GB | **12.1**, 12.2, 6.6 | 3.8, 5.4, **5.1** |
| 0.9 GB | 14.0, **13.6**, 10.0 | 13.4, **9.2**, 8.3 |
| 3.2 GB | 14.0, **12.7**, 10.2 | 13.0, **10.4**, 9.9 |
| Alone: 2.4 GB in blocks of 2 MB | 10.1, 6.9, **8.3** | 9.3, **9.0**, 7.3 |
| Alone: 0.9 GB in blocks of 52 kB | 7.2, 6.9, **7.0** | 6.2, 8.6, **6.6** |

The last two rows are from before 22b2b21, on six workers with 2 vCPUs and 8 GB, and disks capped at 60 MiB a second. Those
disks also held Java, Foreflow and the logs, and one agent [stalled twice](../supervising.md) for that reason.

## What this does and does not show

- A cap is not a disk head. It gives the same rate to any number of streams, so the gate has no collapse to prevent. What
  pays here is fewer, longer reads, and the order of jobs.
- Blocks of 4 MB are too large for Foreflow to read ahead, so at 128 kB the largest job stays slow.
- Memory held every file once it was read, which favours the kernel's blind read-ahead. Hosts that are short of memory
  were not tried.

Foreflow has not been measured on real spinning disks. Its gains elsewhere in these pages rest on the
[disk model](../../docs/lab/scenarios.md).

## Operating it under load

With two applications shuffling, on the five workers:

| What | Result |
|---|---|
| `drain --all --limit 1s`, then each controller restarted | 84 s. Spark retried 90 fetches. No task failed, and no stage was rerun |
| `mode pass-through --all`, and `active` 8 s later | No task failed |
| The same rolling restart, as an upgrade from 22b2b21 to df56e3c | 81 s. No task failed, and no stage was rerun |
