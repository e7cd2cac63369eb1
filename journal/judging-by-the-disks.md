# A verdict from the disks' own counters

## The problem

`verdict` divided the fetched bytes by the time that fetches were at the server, and called that the disks' rate. But a server
that is short of processor time gives the same timings as a disk that seeks. [One fix](bugs/verdict-takes-memory-for-slow-disks.md) only moved the error. On a cached
shuffle for which 8 kB were read, a model-run test got "61 MB/s" and advice to try `active`. Encrypted fetches were not judged at all.

## Options

Only the last was built.

| Source | Verdict |
|---|---|
| Better timings, with one disk for each connection | A busy server still looks like a slow disk |
| `mincore` on each block as its request arrives | A hook that only observes reports a request while it is being served, so the block may be cached by then |
| The server's `/proc/PID/io` | It leaves other readers out, but has no times, and another user cannot read it |
| The block devices' `stat`, four times a second | It has bytes and times, and needs no privilege and no sight of a request's content. It counts all users of a disk |

In each period, the disks are charged with the least of three times: the period, the fetches' time at the server, and the disks' time with a read in flight.
`io_ticks` alone overstates the last for fast devices, since it is rounded up to the kernel's ticks, so the sum of the reads' own times caps it.
The counters are those of the whole disks beneath partitions, arrays and volumes: twelve striped disks that all seek still give over 120 MB/s together.

Other readers were the weak point, until [pages were sampled](#whose-reads-they-are). If most bytes came from memory and the disks read as much between fetches as during them, the verdict says that it cannot tell.

## Against real Spark

Spark 4.3.0 ran four executors of one core, with `spark.shuffle.readHostLocalDisk=false`, on one `lab/spindle` disk. The shuffle was 480 MB in blocks of 40 kB,
of which 362 MB were fetched. "Cold" files were dropped from the page cache between the stages. The other reader made random direct reads of 128 kB.
Each cell is one run, on a busy machine.

| Shuffle | At 94778937 | Now, through the hook | The disk read | The reduce stage |
|---|---|---|---|---|
| Cached | "191 MB a second", and in a second run 172 | Served from memory | 311 kB | 3.3 s |
| Cached, encrypted | Not run | Served from memory | 0 | 3.9 s |
| Cached, with another reader | Not run | Cannot tell | 32 MB | 2.2 s |
| Cold | Not run | Try `active`: 14.5 MB/s | 483 MB | 33.8 s |
| Cold, encrypted | "None yet" | Try `active`: 13.1 MB/s | 483 MB | 37.0 s |
| Cold, with another reader | Not run | Try `active`: 17.5 MB/s | 546 MB | 31.3 s |

The proxy gave the same six verdicts.

On the cached shuffle the old verdict gave a rate for disks that had read under 200 kB. That rate was the server's, and here it lay above 120 MB/s, so the wrong advice did not recur.

## Whose reads they are

Another reader that read at least half as much as was fetched still made a cached shuffle look slow. I had rejected `mincore` because a block may be cached only since the server has just read it.
That holds for the block, but not for the rest of its file. So the agent now asks for one page in the middle of what follows a block, up to 32 times a second, and sees whether its thread caused a read.
That works for other users' files and without `cachestat`. It stops after 20 misses, which bounds its seeks. `/proc/PID/io` lost again: a hook in a container reports another number than the host's.

Two workers ran a shuffle of 960 MB in blocks of 40 kB, each on a spindle, on an overloaded machine. These are single runs, of one worker.

| Shuffle | Fetched | The disk read | Samples cached | Verdict |
|---|---|---|---|---|
| Cached, with two other readers | 253 MB | 163 MB at 92 MB/s | Yes | Served from memory. The old rule gives "try `active`" for these figures |
| Cached | 276 MB | 11 MB | No | Fetches hardly wait |
| Cold | 211 MB | 654 MB at 9 MB/s | No | Try `active` |

This kernel reclaims idle pages by itself, which may explain the second row's reads.

A hardware array is one device to Linux, and can pass 120 MB/s while every disk seeks. Its mean read is then short and slow, which flash's is not unless it is saturated. The verdict now advises
a trial there. No array was measured.

## Before anything is installed

`estimate` has only event logs. Its first rule, a tenth of the tasks' time in waits for small blocks, was tried on the logs of those three runs.

| Shuffle | Waits | For each block | First rule | With 2 ms a block, and local blocks counted |
|---|---|---|---|---|
| Cached | 30% | 1.3 ms | Worth a trial | Probably not |
| Cached, with other readers | 36% | 1.1 ms | Worth a trial | Worth a trial, for 1.1 times |
| Cold, whose tasks took 12 to 16 times as long | 45% | 26 ms | "At most 1.8 times" | Worth a trial, for 10.7 times |

The middle answer comes from a small first stage in cold JVMs, which is a tenth of so short a job. The limit of 2 ms was chosen after these runs, as half of the shortest seeks, and has not been tried on others.
