# Simulating whole hosts

**Problem.** On [the warehouse night](warehouse-night.md) tasks wait longest for tables, and the agent loses pages to eviction. The simulator had neither, and one real run takes
five minutes of an idle machine.

**Decision.** A scenario may ask for [whole hosts](../docs/lab/scenarios.md#whole-hosts). A query is still one shuffle, with a scan before it and a table after it. A graph of stages would be
truer, but would need its own bound, report and retries. The price is that a join's two sides are one, and that a query's later stages have no barriers.

## The steps

The real medians are 192 s direct and 181 s with Foreflow. Direct read 42.1 GB, with about 25,000 seeks a disk. Each row adds to the one before, and gives seed 1 or the median of three.

| Model | Direct, s | Foreflow, s | Direct read, GB | Foreflow read, GB |
|---|---|---|---|---|
| The first, before any comparison | 169 | 204 | 37.4 | 55.4 |
| The agent holds less while it loses pages, as a real one does | 169 | 192 | 37.4 | 50.1 |
| Its budget is at most the measured inactive, clean cache | 168 | 190 | 38.6 | 52.8 |
| Reducers go to any free slot. Four reads open a split, not two, and the DataNode reads past its end | 158 | 153 | 42.4 | 54.8 |
| All of the host's processor time is on the tasks' own paths | 161 | 164 | 44.0 | 57.5 |
| **The kernel reads its next window only from the last page of this one** | 165 | 165 | 43.3 | 57.7 |

**What was fitted.** No number was searched for, but each step after the first was chosen with the real result in view, and on the only night that was measured. Two are guesses: the
four reads, and links of 1 Gbit/s. At 10 Gbit/s an earlier step moved by 2%. The rest are the rig's settings or its measurements.

- **Pinned reducers misled.** Hosts drifted apart, so the reducers that ran together were not neighbours, and Foreflow seemed 13% slower than direct.
- **The processor.** Workers spent 2.5 times the tasks' own time. At first the rest ran beside the tasks. But in the real night's tail, stages that hardly touch a disk also take two to three times their own.
- **The last step is Linux's rule**, `async_size = 1` in `mm/readahead.c`. The first version had read on far too eagerly.

## What it gets wrong

Direct has half of the real seeks, and we did not find the rest. Index files, a file system's fragments and journal, and the drive's own read-ahead are not modelled. So it undervalues a saved seek,
and shows no gain where the real night showed 6%. Foreflow read 48.4 GB in fact, so eviction is overstated too.

The agent has since learnt to make its loads active. With those evicted last, the model gives 142 s and 48.5 GB.

## Running the agent's own order

The simulator now runs `DiskOrder`, `DiskScans` and `ScanMemory`, and shows the controller whole applications. [The spindle's trace](scans.md#where-the-seeks-went) told which seeks were missing. Dividing its counts
by the maps gave nine short reads to open a split, or four beside an agent, and each written file has two small ones beside it. The scenario took the newer rig's settings: 2 MB of read-ahead, a rival that drops pages behind, and fast links.

The first run gave 159 and 138 s, against a real 156 and 134, and nothing was adjusted afterwards. It now overstates seeking by a third, probably because it scatters small files that a file system keeps together.
For the deep night, which it had not seen, it gave 215 s before a real run took 212.5. With agents alone it gave 216 s against 190.

**It is no judge of orders.** It promised 11% or more from [delaying applications](delays-of-applications.md) on that night, and a real run gained nothing.
