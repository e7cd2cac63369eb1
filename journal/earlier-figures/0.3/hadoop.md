# Real Hadoop

## On a real kernel

[One rig](../../../experiments/hadoop-hook/README.md) fetches 1.2 GB of uneven, uncached blocks from the real ShuffleHandler on one [spindle](../../../lab/spindle/README.md), 16 reducers at a time, and checks every byte.
Reading them once takes 8 s. These are seconds, of three runs in turn, on 32 cores that other work kept at loads of 80 to 250.

| Server | Blocks | Plain Hadoop | 0.2.0's proxy | Foreflow |
|---|---|---|---|---|
| 3.5.0 | 2 MB | 13.9, 14.2, 14.2 | 14.7, 14.7, 13.6 | 12.8, 14.1, 12.8 |
| 3.5.0 | 50 kB | 16.3, 15.7, 16.1 | 25.8, 24.9, 14.8 | 14.1, 14.6, 12.4 |
| 3.3.6 | 50 kB | 25.4, 30.5, 41.6 | 14.0, 12.7, 26.1 | 13.5, 12.8, 15.7 |
| 3.5.0 with TLS | 50 kB | 102.3, 106.6, 111.1 | Cannot help | 17.9, 24.0, 19.1 |
| The same, with `mapreduce.shuffle.manage.os.cache=false` | 50 kB | 16.6, 15.4, 23.7 | Cannot help | 13.1, 12.8, 22.7 |
| 3.5.0, with replies abandoned at a fifth of the maps | 2 MB | 13.7, 16.4, 16.0 | | 13.9, 14.5, 18.4 |

Plain Hadoop has a `read_ahead_kb` of 4096, which beat 1024 in the unencrypted rows, and memory for every file. The agents have 1024 and 400 MB.
By default 3.3.6, and any version under TLS, drops the pages that it has sent, which is most of plain Hadoop's loss there. `manage.os.cache=false` turns that off, and was not tried on 3.3.6.
An agent that is starved of processor time can make a shuffle slower: at loads over 200, that row took 25 to 29 s against 18 to 21.

## Hive on Tez

[Another rig](../../../experiments/tez/README.md) runs a join and an aggregation in Hive 4.1.0, on three hosts with a spindle each and no controller. These are the query's seconds, in turn, with new tables for each turn. Every answer was right.

| | Tez alone | Tez alone, tuned | With Foreflow | With Foreflow and no local reads |
|---|---|---|---|---|
| 4.5 GB of shuffle, on an idle machine | | 68, 60 | 53, 47, 40 | 46, 48 |
| Its seeks | | 13,861, 10,876 | 3,195, 4,068, 2,932 | 1,344, 2,286 |
| 2.4 GB, on disks a third as fast, at loads of 50 to 210 | 95, 107, 95 | 81, 80, 70 | 73, 73, 73 | 74, 84, 68 |

On the idle machine, an AMD EPYC with 32 vCPUs, Foreflow is 1.25 to 1.45 times as fast as tuned Tez. That rests on two turns, since the third was cut short. On the busy one they are about level.
The agents scheduled every fetched byte, and read ahead the whole shuffle, local blocks included.

In the first row each host has 700 MB for its page cache and agent together, and Linux decides what stays. In the last, a script drops outputs once they are written, and leaves each host 420 MB, or 300 MB beside an agent.
Tez alone has 32 server threads and a `read_ahead_kb` of 2048. Tuned Tez also fetches its own host's blocks, by `tez.runtime.optimize.local.fetch=false`. Those settings were chosen on the smaller query, and others may suit the larger one better.

With blocks of 50 kB and an installed agent that is killed once, it took 12.6, 15.4 and 12.9 s, against 11.7, 12.3 and 11.7 undisturbed. That is commit c3b45d1d, at a load of 60.

## In the lab

    ./foreflow demo --framework hadoop

The demo sorts 12 GB with Hadoop 3.5.0, on four emulated hosts of one disk each. It ran once on an AMD EPYC with 32 vCPUs and 128 GB.
Every byte was verified. Times run from submission to the job's end, in seconds, and
include starting JVMs and running maps, which no policy changes.

| `stock` | `local` | `foreflow` |
|---|---|---|
| 111.8 | 31.7 | 32.1 |

Foreflow is 3.5 times as fast as `stock`, which is Hadoop alone, and **gains nothing here over `local`**, which adds a first-come queue
at each disk. With one disk a host, `local` already keeps every disk at its full rate. Two further runs of `foreflow`, side by side on the
same machine, took 35.4 and 35.6 s.

[Hadoop under faults](../../../docs/performance/faults.md) is measured
separately. Hadoop has not been measured on separate machines.
