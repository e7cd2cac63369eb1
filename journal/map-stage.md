# The map stage on a real kernel

With all of Spark's defaults, Foreflow gained nothing on [the benchmark](../lab/real-kernel/README.md): the SQL join took 629 s against
direct Spark's 508, and the skewed join 455 against 486. With `spark.shuffle.sort.bypassMergeThreshold=0` the same jobs took 54 and 43 s.
Maps that spill lost 13 to 30 s to the kernel's short reads.

The work below was done on single workers of that rig, each with a sixth of a job, because a full run takes ten minutes. The figures are
single runs in seconds, and runs of one design differ by a fifth. [Another page](earlier-figures/real-kernel.md#the-map-stage) has the
full rig's.

## Where the disk's operations go

[A script](../experiments/early-writeback/README.md) counted the requests that reached the block layer, and sampled where tasks slept.

- The kernel starts to write when a tenth of the free and cached memory is dirty. That is 48 MB for direct Spark, and 33 MB beside an
  agent, whose 160 MB count as neither. Four maps of 33 MB have up to 133 MB in 800 scratch files.
- Once it has started, the kernel writes every dirty file. Each scratch file was written two or three times, in pieces of 50 to 100 kB,
  and once more for its last 4 kB. Inode tables and directories added about 400 writes of 4 kB to each round.
- The rig's file system is ext4 with `discard` and no journal, so deleting a file that has reached the disk waits for a discard of each
  extent. Three and a half of the four tasks were asleep in `unlink`.
- Almost nothing was read back, so keeping scratch files resident, or reading them ahead, had nothing to gain. Those were the first guesses.
- The cap counts requests before they are merged, and has no queue that could fill and hold the kernel's flusher back.

Without `discard` the maps took 200 s instead of 264, so that is not the main cause. On the [spindle](../lab/spindle/README.md) the same maps
take 11 to 40 s with no early writes. Its queue does fill, so the flusher is still busy with the outputs when the scratch files are deleted.
**The catastrophe therefore belongs to disks that are limited in operations in this way**, and a spinning disk has much less to gain.

**The floor.** A worker writes 48 outputs of 1.6 GB in all, which takes 13 s. If each of its 9,600 scratch files is written and discarded once,
150 operations a second need 128 s more. A map escapes that only if all its files fit under the threshold at once.

## Designs

A prototype in C polled `/proc/vmstat` each millisecond, and called `sync_file_range` just short of the threshold. It first ran beside
direct Spark, with the agent's memory to spare, and then beside the agent. These are the skewed join's map stages.

| What is written early | 48 MB threshold | 33 MB threshold |
|---|---|---|
| Nothing | 264 | Over 200, and about 400 on the full rig |
| Outputs only | 109 | Over 200 |
| Outputs, then the largest scratch files | 95 | 155 |
| The same, but only whole 32 kB of each | 110 | 152 |
| The same, preferring files that were written before | 67 | 145 |
| Largest first, starting 3 MB short of the threshold and not 6 | 57 | 130 |

At 48 MB one map fits, and whole maps escape. At 33 MB it does not, and every design comes to the floor of one write and one discard for
most files. **The agent's own memory thus costs these maps half their speed.** Sparing the files that a map copies first would be better,
since they die soonest, but their names are random and the order shows only when they are closed, which is too late.

In Java:

| Step | Maps | Agent's processor time |
|---|---|---|
| Look at every scratch file in each round | 148 | 57 |
| Prefer written files sixteenfold and not fourfold | 173 | 58 |
| Start at 95% of the threshold and not 85%, which overshoots often | 166 to 176 | 46 |
| Rank the files once in 60 ms, and start at 80% | 141 | 18 |

Maps of other sizes gain too. 64 maps of 15 MB took 49 to 58 against 104 to 118, and 12 maps of 100 MB took 100 against 302. Writing outputs
only at 85% of the threshold, and not at a third, took 164. Later runs at 85% overshot up to six times and took up to 173, so 80% was kept.

**On the spindle it did harm**, which the first runs hid. The kernel's limit on dirty memory falls only slowly once the benchmark has taken the
memory away, so a short job is hardly held back. In alternating runs, maps took 47 and 99 with early writes, against 35, 43 and 81 without.
There the kernel's flusher merges the small writes, and dirty memory can rise to twice the threshold. So the agent stands aside when
ten of its last 16 calls took over 3 ms. Then they took 42, 42, 87 and 97, against 41, 44, 81 and 96.

The real runs were too noisy to choose an order by, so [a small model](../experiments/early-writeback/README.md) of four maps and the cap did.
It gives 170 s for the fourfold preference, where real runs took 125 to 173. Each figure is the mean of eight seeds.

| Order, for 22 MB that may be dirty | Maps of 8 MB | 17 MB | 33 MB | 100 MB | 33 MB, with 35 MB that may be dirty |
|---|---|---|---|---|---|
| Largest first | 11 | 167 | 169 | 178 | 138 |
| Written files count twice | 12 | 151 | 160 | 171 | 112 |
| Four times | 10 | 164 | 170 | 183 | 117 |
| Twice, and times the file's age. This was kept | 11 | 58 | 144 | 159 | 72 |
| Twice, and the map that has been hit most goes first | 11 | 55 | 144 | 149 | 63 |

Size alone spreads the writes over all maps, so that each waits for the disk and none escapes. The last order needs to know whose a file is,
which only the time of its making could hint at.

On the full rig the skewed join's maps then took 149 s, after 155 and 172, but the join's took 236 and 221, after 236. That is far above the
model's 144, and the cause was not found. The join's keys are uniform, so a map may flush all 200 of its buffers within milliseconds when it
closes them. That would be a burst about as large as the margin. No gain from the order by age has been shown on a real kernel.

Two things still wake the flusher, at a cost of about 1,000 operations each time.

- Reclaim does, up to three times in a run, when old dirty pages reach the end of its list. Dropping finished outputs would keep reclaim away.
  It was not built, because on a host whose cache is full of other files it would drop outputs that were going to be hits.
- The agent's call can block for seconds, on a page that a task has locked while it waits for that page's write. So the calls run on a few
  threads, and a slow one is left behind. Three mixed jobs then took 86 to 95 in all, against 97 before and 128 for direct Spark.

## Spills

Java 17 merges spills by mapping them, so no `inotify` event or file position shows where a merge is. The size of the output gives only the
sum over a task's spills, and nothing says whose a spill is. `preadv2` with `RWF_NOWAIT` tests a page of any readable file, but may start
reading it. `mincore` has no side effect, so the agent watches for evicted pages that come back. The price is that it is blind to another
user's files.

Four maps of 720 MB write 2.9 GB of spills, read them, and write 2.9 GB of output, which a spindle could do in 58 s.

| Map stage | Usual firmware | Firmware that does not read ahead |
|---|---|---|
| Direct, at 2 or 4 MB | 64, 66 | 65 |
| Agent, with spills left to the kernel at 128 kB | 74 | 96 |
| Runs that share 15% of the spare memory | 70 | |
| 30% | 69 | 69 |
| 50% | 67 | 68 |

Those runs followed only half of the spills. The others were the first files of new directories, made before the watch on them began.
With all of them followed, the usual firmware took 67 against 66.

## Long blocks

Reducers of 30 MB blocks took 42 s on spindles, against direct Spark's 34.5 and a floor of 19.3. The agent released up to twelve fetches at
once, and advised the kernel of each one's next 5 to 32 MB. That advice waited its turn behind the others', and meanwhile the server read
128 kB at a time. These are reduce stages on six workers.

| Design | Runs | Direct, at 2 MB, at about that time |
|---|---|---|
| Twelve at once | 34.8 | 40.4 |
| One block after another, each released after its first run, and longer blocks first | 30.8, 50.6 | 43.8 |
| Also load the blocks of running reducers that nobody has asked for yet, when the disk is idle | 31.9 | |
| Ten times the head start for longer blocks | 46.4, 32.1 | |
| Also begin the blocks that wait for their connection | 36.7, 44.2 | 43.8 |
| The same, and release the most urgent of those first. This was kept | 36.0, 30.6, 30.4 | 37.2, 32.9, 35.1 |

The runs differ more than the designs, because **the rig's network sets the pace, and not its disks**. Blocks that were sent from memory took
up to 2.5 s for 62 MB. With no Spark and no agent, one TCP connection between two workers carried 41 to 103 MB/s. The largest reducer fetches
1.25 GB one block at a time, so at 50 MB/s it needs 25 s, after 4 s for its own host's blocks. A disk that had work gave 125 to 140 MB/s
of its 150. Loading unasked blocks gained nothing for that reason, and was dropped.
