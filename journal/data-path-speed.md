# Making the data path cheap

The first `bench datapath` gave 0.5 GB/s against a target of 1.25, and added 6 ms at p99. The guess was parsing and the
scheduler. A profile put them under 5% for large blocks: the time was the kernel's, the compiler's and the allocator's.

Three runs of each on an idle machine. The first and last rows were run alternately, and so were the middle two.

| Build | GB/s | p99 of one fetch, ms | Small fetches/s | Resident MB |
|---|---|---|---|---|
| First | 0.91 to 0.92 | 4.2 to 5.1 | 39,000 to 45,000 | 117 to 129 |
| Pooled buffers, and writing while the bytes are in the cache | 0.64 to 0.92 | 3.7 to 5.1 | 47,000 to 49,000 | 121 to 137 |
| And no optimising compiler, and 128 small reads a disk | 1.09 to 1.25 | 0.8 to 1.0 | 52,000 to 59,000 | 89 to 95 |
| And reads of a whole chunk | see [the figures](../docs/performance/datapath.md) | | | |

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
