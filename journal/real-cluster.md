# What real machines showed

The first run on separate machines gained nothing. I blamed three things: one job at a time, small files, and a kernel that
read 8 MB ahead. The second run changed the first and the last, one at a time, and it was nearly all the kernel:
[the figures](earlier-figures/real-cluster.md). At 150 operations a second, reads of 128 kB give 19 MB/s. The agent's
read-ahead asks for 1 MB at a time, and so needs fewer. A larger `read_ahead_kb` does the same for free, as long
as memory holds what it reads.

## The smallest job ended last

With three jobs at once, commit 22b2b21 ended the night sooner but twice in three runs ended the jobs in the wrong order.

| Seconds | Direct | Through Foreflow |
|---|---|---|
| 0.3 GB in blocks of 1.5 MB | 24.0, 38.1, 27.4 | 41.4, 42.5, 11.3 |
| 0.9 GB in blocks of 52 kB | 63.5, 68.3, 71.6 | 42.7, 44.4, 24.2 |
| 3.2 GB in blocks of 4 MB | 53.4, 69.9, 71.5 | 38.9, 40.0, 44.6 |

Samples of `/api/plan` showed the largest shuffle ranked ahead of the middle one, and the simulator did the same with five
hosts of one slow disk each. The largest counted as feeding a critical disk. A shuffle of small blocks is meant to stay ahead
of a feeder, but was recognised only once it had made progress, which the feeder prevented. The smallest job ranked first,
but its blocks are read ahead too, and a disk takes shuffles for that in an order of its own. When the middle job came first
there, its starved reads held both places.

The planner now recognises small blocks by their reducers alone. In the simulator the three jobs' mean went from 30-35 s to
24-28 s over eight seeds, and five other nights were at most 0.4% worse. On the machines it went from 27-42 s to 22-25 s.

Read-ahead follows only the plan's tiers and not its order within one, which is probably why the smallest job takes anything from 3 to 13 s.
