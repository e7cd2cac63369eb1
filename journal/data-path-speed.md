# Making the data path cheap

The first `bench datapath` gave 0.5 GB/s against a target of 1.25, and added 6 ms at p99. The guess was parsing and the
scheduler. A profile put them under 5% for large blocks: the time was the kernel's, the compiler's and the allocator's.

Three runs of each on an idle machine. The first and last rows were run alternately, and so were the middle two.

| Build | GB/s | p99 of one fetch, ms | Small fetches/s | Resident MB |
|---|---|---|---|---|
| First | 0.91 to 0.92 | 4.2 to 5.1 | 39,000 to 45,000 | 117 to 129 |
| Pooled buffers, and writing while the bytes are in the cache | 0.64 to 0.92 | 3.7 to 5.1 | 47,000 to 49,000 | 121 to 137 |
| And no optimising compiler, and 128 small reads a disk | 1.09 to 1.25 | 0.8 to 1.0 | 52,000 to 59,000 | 89 to 95 |
| And reads of a whole chunk | see [the figures](earlier-figures/0.3/datapath.md) | | | |

- **Buffers.** Netty's adaptive allocator made and zeroed a fresh buffer for each large read, 3 to 7% of the profile. Pooling
  removed most of that from the profile, and could not be seen in the throughput.
- **The compiler.** Seven seconds in, C2 still took a third to a half of the agent's one core, and each of its time slices
  was a 4 ms stall. With C1 alone the median fetch is about 0.1 ms slower and everything else is better. C2 would finish in
  the end, which was not measured; but an agent restarts at bad moments, and is then at its coldest.
- **Read size.** Netty rounds a read limit down to a power of two, so 512 kB meant 256 KiB.
- **Small fetches** were lower in the last series than in the one before, with the direct rate down by about as much. The
  agent's share of it was 38 to 40% before and 37% after, so most of the fall is the machine. The target of 50,000 is
  within that noise, and is reported as missed.

## Not built

`splice(2)` avoids both copies. In a bare C relay (`experiments/splice`) it moved 2.4 to 2.7 GB for each second of
processor time, against 1.5 to 1.8 by copying. Java has it only through Netty's native transport, and the adapters would
have to skip payload that they now see. Copying meets the target, so it stays. It would do nothing for small blocks.

For those, the next step is a second thread for the clients' sockets, since writing to them is about 40% of the profile.
It would end the rule that one thread owns everything.

## A night of small fetches

`lab-small-blocks` took 34.5 s against 22.8 s simulated. On 14 cores it used 1.6 ms of CPU a fetch: agents 171 s, the replay
147, disks 105 and switches 94. A fetch is two round trips of 14 event loops, so that is about 55 µs a wake-up, where the same
agent code takes 20 µs for a whole fetch when it is kept busy. Profiles were flat; a `HashMap.get` was 2%. The cost is waking
with cold caches, so the aim was fewer wake-ups.

One run each of [a smaller night](../experiments/wake-gap/small.yaml), on 14 shared cores. The neighbours moved everything by
up to 20%, so CPU time is given as a share of the replay's, whose work never changed.

| Build | Agents | Disks | Switches | Kept |
|---|---|---|---|---|
| Before | 1.16 | 0.79 | 0.74 | |
| Native epoll | 1.13 | 0.68 | 0.61 | No. It gains less than the row that was kept, and needs a native library |
| The optimising compiler | 1.39 | 0.81 | 0.78 | No. It made the replay faster too, and spent about 115 s compiling |
| Acknowledgements with the next chunk, one write to a neighbour for each pass, a header with its block, no spinning before timers, pooled buffers | 1.07 | 0.66 | 0.50 | Yes |
| And [a gap between wake-ups](../experiments/wake-gap) | 1.04 | 0.67 | 0.49 | No |
| And huge pages | 1.10 | 0.67 | 0.50 | No |
| And `SCHED_BATCH` | 1.10 | 0.68 | 0.51 | No |
| And each host pinned to two cores | 1.18 | 0.73 | 0.58 | No |

Delayed acknowledgements had been tried before and showed nothing, on four saturated cores where packets already shared
their writes. The spinning was Netty's: it waits out the last half millisecond before a timer, which was about 40% of a disk
process on `lab-night`.

On 32 quiet cores, alternately, the night went from 45.3 (a starved host), 33.8 and 32.9 s to 32.7, 31.4 and 30.9 s. The leaves
fell from 72-79% of a core to about 60%, and then nothing was saturated and 30% of the machine was idle. So it is latency now.
A reducer makes about 106 fetches in turn and a slot runs seven reducers, so each millisecond of a fetch is 0.8 s of the
night. Timed in the client, on four hosts, the round trip that opens a stream took 5 to 8 ms, though nothing holds it.

My guess was the emulated ports. A block is one packet there, 0.9 ms on an uplink, and a 100-byte request waited behind
such packets at every port, as it would in neither a real switch nor the model. Small packets now slip past. On the four
hosts the round trip fell to 3.5-5.6 ms, and the night from 28.9 to 27.5 s (22.9 simulated; one run each). It did not show in
the full night: 35.3, 35.3 and 34.9 s for the old commit against 34.5, 31.3 and 32.5 s,
the same 8% as without it, on a host that withheld some CPU. `lab-degraded` went from 79.3 to 75.1 s, together with a change to
read-ahead. The remaining 4 ms, about 0.3 ms a hop, are not broken down further.

The replay opens a stream for every block, where Spark opens one for many. Doing as Spark does would halve the wake-ups, but
would tie a reducer's fetches to a connection and change the workload, so it was left.

Two of these changes broke something that a second reader found. Giving each write a future meant that a failed one no longer
closed its socket, and left a hole in the stream. And the probe that hurries an acknowledgement when memory is short also
followed repeats, which a receiver without memory dropped, for ever. Both now have tests.
