# Scheduling tables

**Problem.** On [the warehouse night](warehouse-night.md), Foreflow took 180 to 189 s and tuned Spark 177 to 199. A disk transferred for 93 s, sought for 61 and
idled for 27. Tasks waited 40% of their time for tables, which nothing scheduled.

**Decision.** A hook in the DataNode shows the agent each read that misses the cache. The agent loads exactly that range in long runs, and drops tables where they
crowd shuffles. [The manual](../docs/tables.md) has the rules, and [the night's page](../docs/performance/night.md) the final race.

## Where the seeks went

The spindle now keeps a trace, and `--attribute` maps it onto files. The small rig had two workers with the full night's bytes each, and [a program](../experiments/scans/README.md) that
emulates a small page cache. Its machine was overloaded, so **trust its seeks and bytes, and hardly its makespans.** These are one disk's seeks, and their seconds.

| | Direct, small rig | Foreflow before | After | After, six workers with a real cache |
|---|---|---|---|---|
| Reading tables | 3,200, 19.7 | 3,003, 19.0 | 1,191, 7.0 | 1,711, 7.5 |
| Reading their checksums | 1,138, 6.0 | 1,082, 5.6 | 272, 1.5 | 328, 1.8 |
| Reading shuffles | 3,961, 20.1 | 1,878, 9.9 | 1,654, 7.8 | 2,744, 12.1 |
| Reading indexes | 388, 2.4 | 266, 1.4 | 118, 0.6 | 47, 0.1 |
| Writing shuffles | 340, 2.0 | 461, 2.8 | 480, 2.5 | 943, 3.6 |
| Writing their indexes and checksums | 350, 2.0 | 360, 2.2 | 376, 2.3 | 363, 2.3 |
| Writing tables and their checksums | 492, 2.5 | 472, 2.4 | 500, 2.6 | 822, 3.9 |
| The file system's own blocks | Not kept | Not kept | 104, 0.5 | 1,087, 1.9 |

Spills cost nothing on this night. A log of one DataNode's 3,407 reads showed why tables seek so much:

- 2,300 were of a file's end. Parquet reads 8 bytes, then the footer, then its indexes, each a little further back, so the kernel's read-ahead is no help.
  Each can miss twice, in the block and in its checksums. They took two fifths of all reads' time.
- 222 were of over 4 MB, with an exact range, and had four fifths of the bytes. The DataNode advises 4 MB ahead, which Linux cuts to the disk's read-ahead.
- About 40 asked for over 4 MB up to a block's end, as a stream does that may want only a dictionary.

## How to learn of a scan

Only the last was built, and the others were rejected on paper.

| Option | Why, or why not |
|---|---|
| Tasks' logs | They give a split, and not its columns. `item_interest` reads 0.04 GB of a table of 2.8 |
| `inotify` on the blocks | It gives neither offset nor length |
| The DataNode's client trace | It is written when a read has ended |
| Watching pages come in, as for spills | Linux does not tell of another user's files |
| **A hook** | It has the exact range in time, can tell what is cached, and can turn the DataNode's read-ahead off for one read. It needed no change to the hook's protocol |

The hook misses short-circuit reads, and the agent needs leave to open the blocks. Letting the hook itself load would remove that need, but would put the I/O where only
a DataNode's restart can change it.

## What each change gains

Single runs on the small rig.

| Design | Makespan | Mean job | Seeking, s | Read, GB |
|---|---|---|---|---|
| Direct | 139, 141 | 33, 34 | 53, 55 | 12.3, 12.5 |
| Direct, with HDFS dropping behind | 127 | 30 | 48 | 11.2 |
| Foreflow before | 127, 137 | 30, 34 | 39, 44 | 12.9, 12.8 |
| Prototype: load each range whole, one at a time, and drop long ones | 125 | 33 | 37 | 13.7 |
| Also write large files as they close, and drop HDFS's | 113 | 28 | 29 | 11.6 |
| **As built** | 110, 110, 131 | 27, 28, 33 | 25, 25, 38 | 11.5, 12.0, 12.7 |
| As built, but dropping nothing | 135, 127 | 34, 31 | 39, 37 | 13.8, 13.6 |
| But keeping written blocks | 119 | 29 | 31 | 12.5 |
| But with runs of 2 MB | 117 | 27 | 36 | 10.6 |
| But with one run at a time | 117 | 29 | 29 | 11.6 |
| But with no delay for clients that have read much | 111 | 29 | 26 | 11.4 |
| And writing map outputs as they close | 111 | 28 | 27 | 11.8 |

The run of 131 s had all of the machine's cores busy throughout.

- **Dropping is worth as much as long runs.** Scans that are served well go faster, and push more shuffle out: with nothing dropped, shuffles sought for 17 s and not 8.
  I had expected the runs alone to give most of the gain.
- **Flushing map outputs gained nothing**, so it was not built. The small rig's flusher already writes a file at a time. The real one seeks for 3.6 s on them, which bounds the gain.
- **Scans and shuffles have separate queues**, and share the device's. One order for both was planned, and not built: of 1,191 seeks for tables, only about 200 can be those of long runs.
- The delay for heavy clients shortened the mean job by about 2 s, which is within the noise.
- With `mq-deadline` the small rig took 143 and 149 s, which looked like a fault. The machine was short of memory both times. On six workers of an idle machine, `night-1`
  took 138.8 s with it and 139.9 with no scheduler. In that second run the spindles' backing files were late.
- Letting 60% of the memory be dirty, and not 20%, took 141.1 s there. Tasks waited less to write and more to read.

## What it costs elsewhere

One DataNode on one spindle, with blocks of 128 MB, on the busy machine. These are the medians of nine rounds in turn, in seconds. The hook was loaded in both.

| Reads | No agent | Agent |
|---|---|---|
| Twelve streams of 128 MB, whose bytes need 10.7 | 17.1 | 13.1 |
| One stream of 256 MB | 1.99 | 2.08 |
| One that its client takes at 50 MB/s | 2.88 | 2.87 |
| A stream that seeks after each megabyte | 0.47 | 0.45 |
| 1 GB from the cache | 1.09 | 1.06 |
| 300 cold reads of 64 kB | 4.66 | 4.68 |
| 3,000 cached ones | 0.86 | 0.92 |

The lone stream's 4% may be real. The cached figures differ by half from round to round, and in three earlier rounds beside a build the gigabyte took twice as long with the agent.
At first the hook also took reads of 64 kB, which made cold ones a fifth slower and cached ones a seventh. It now leaves them alone.

## The roofline, and what is left

On `night-1` a disk now transfers for 82 s, seeks for 33 and idles for 25. The rival takes 152 to 160 s at best, so **half of its time is less than the transfers alone.** The
cores are busy for 92 to 99 s, counting HDFS, the collectors and the kernel, which is a second floor.

- The last 35 s are two dependent jobs, with three slots on each worker. In them the disks idle for 15 s, and the cores or the slots set the pace.
  Only starting them sooner can help.
- Shuffles' reads still seek for 8 to 15 s, and small files' writes with the journal for 5 to 6.
- By the log's counts, most of the tables' remaining seeks are for footers and narrow columns.

With no seek at all and the same idle time, the night would take 107 s.

**Not tried:** hosts with several disks or tens of GB, MGLRU, and memory limits.
