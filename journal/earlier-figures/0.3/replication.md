# Committing a storm, and losing a leader

Three replicas, each a JVM on loopback with fsync on, sharing one disk. The machine was an AMD EPYC with 32 vCPUs and
128 GB. The replicas shared 18 of them with at most one other run; other work kept the rest full, and used the same disk.
The commands are in [experiments/raft-libraries](../../../experiments/raft-libraries/README.md).

## From append to commit

A storm is 3 MB, appended inside the leader. Each cell is the median / 99th percentile in ms over ten storms, for each of
two runs that alternated between the libraries.

    ./run OwnReplica
    ./run RatisReplica

| Storm | Foreflow | Ratis 3.3.0, tuned |
|---|---|---|
| 12 entries at once | 14 / 30, 17 / 35 | 29 / 61, 29 / 81 |
| 3 entries at once | 14 / 22, 17 / 23 | 16 / 38, 24 / 36 |
| 100 entries at once | 13 / 19, 19 / 31 | 21 / 54, 31 / 59 |
| 1,000 entries over 1 s | 1.1 / 5.8, 1.6 / 5.2 | 6.2 / 18, 5.6 / 36 |
| 1,000 entries over 0.3 s, from cold | 2.6 / 29, 3.8 / 68 | 205 / 2,032, 128 / 1,598 |
| Confirming leadership during all of these | 0.5 / 2.0, 0.6 / 3.3 | |

Three processes that each overwrite and sync 3 MB at once take 8 ms on this disk.

With all three JVMs on two cores (`taskset`, one run each), Foreflow's leader kept its term throughout:

| Storm | Foreflow | Ratis |
|---|---|---|
| 12 entries at once | 29 / 69 | 64 / 113 |
| 1,000 entries over 1 s | 3.5 / 19 | 400 / 1,764 |

## From a leader's loss to the next commit

Ten losses each, with an `election_timeout` of 300 ms. [Whole failovers](../../../docs/performance/storm.md#a-failover) are timed with the default of 200.

| Command | Median, ms | Maximum, ms |
|---|---|---|
| `./failover KILL` | 109 | 307 |
| `./failover STOP` | 352 | 454 |
