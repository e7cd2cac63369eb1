# What writes wait for

**Problem.** In [the site's night](where-the-site-night-goes.md), tasks of the last chain's reduce stages spent 30 to 55% of their time writing tables, also while disks and cores idled.
A host's disks sought for 43 s to write. Was it the uplinks, on which hashed connections collide, or the disks?

**Decision.** The hook in an executor keeps ext4 from writing each map's index as it is closed.

The runs are of seed 61 on seven virtual machines, one run each, with [a probe](../experiments/what-writes-wait-for/README.md) of tasks' stacks, threads' stacks in the kernel, and each uplink ten times a second.
Other tenants took 12 to 15% of the processor time. Seeks can be compared, and makespans only roughly.

## Tables

| Over the `healthy` night | Seconds |
|---|---|
| Tasks wait for a pipeline to acknowledge or take packets | 1,385 |
| DataNodes' threads sleep in a write, nearly all for the journal | About 12 |

So it is not the disks. Nor is it the uplinks, which were 20% used, and over 85% for 2% of the time:

| Uplinks | Makespan | `clicks_clean 2` | Its tasks' % writing / fetching | Packets dropped |
|---|---|---|---|---|
| As shipped | 190 | 63 | 46 / 39 | 28,791 |
| Eight times as fast | 192 | 68 | 46 / 44 | 50 |

That stage takes 24 to 29 s on one machine. Between these machines a packet to another rack passes up to four tunnels, each with a round trip of about 2 ms when idle. We infer that those set the pace,
so **the shares that had raised the question belong to the benchmark on separate machines.**

On one idle machine, uplinks six times as fast gave 129 s in one run, where the night usually takes 135. So no choice of paths can gain more than about 6 s while they are healthy.
[Spraying](spraying.md) went after that, and [a weak uplink](around-weak-uplinks.md) is another matter.

## Indexes

Map tasks were found asleep in `close`, under `filemap_flush`. When the shuffle service may delete shuffles, as by default in Spark 4, Spark first creates an index to set its permissions, and then opens it with `O_TRUNC`.
Ext4 takes a truncation to zero length for a program replacing a file (`auto_da_alloc`), and writes the file as it is closed. The same goes for the file of checksums. The data is opened for appending, and escapes.

The hook now opens both for appending, if they are empty and its agent is steering. Spark syncs none of the three, so a loss of power could already leave an output unreadable, and the map is then run again.

| A host's seeks to write, and their seconds | Before, two runs | After, two runs with a weak uplink |
|---|---|---|
| Indexes and shuffles' checksums | 536, 542: 11.3, 11.4 | **92, 99: 1.5, 1.6** |
| Shuffles | 386, 434: 6.2, 6.7 | 377, 432: 5.7, 6.5 |
| Tables | 700, 629: 9.8, 9.7 | 793, 722: 11.0, 11.1 |
| Tables' checksums | 407, 348: 5.4, 4.8 | 480, 424: 6.3, 5.6 |
| The file system's own blocks | 1,755, 1,749: 10.3, 9.8 | 1,848, 1,869: 11.4, 11.1 |

Mounting with `noauto_da_alloc` should do the same for Spark alone, and for every other program on those disks, some of which rely on it. That was not tried. XFS was not tried either.

## Not built

| Lead | Why |
|---|---|
| Let short-lived shuffles die unwritten | Linux writes everything once a tenth of the spare memory is dirty, which is about 45 MB of a host that writes 3,000. The agent can start a write, but cannot hold one back |
| Write when a disk is idle | Likewise. Shuffles are already written in runs of 7 MB a seek |
| Fewer seeks for tables | There is about one for each 3.5 MB, and most of the night's files are smaller than that |
