# Reading small blocks ahead

The figures here are simulated makespans from the day of the decision, unless they say otherwise. Current ones are in
docs/performance/read-ahead.md.

## The problem

On the small-block scenarios every policy took 10 to 15 times the bound, because nine tenths of each disk's time was
seeks. Reading neighbouring partitions together is the obvious cure. The hard part is memory. A reducer visits the files
in a random order, so a block stays cached for half of its reducer's life, and with a share *h* of the running reducers'
blocks cached, a request hits with chance *h*. Half of the memory needed then buys only two times.

## Three designs

1. **Fixed read-ahead with an LRU cache**, the baseline. It predicts nothing.
2. **Aligned windows** (experiments/aligned-read-ahead). A miss reads the unfetched part of its window if there is room.
   It knows that each block is fetched once, so it never evicts a useful one.
3. **Waves.** The agent holds requests anyway, so it can choose *which* reducers run. If all hosts favour the same few,
   whose blocks fit, then *h* is 1 for those, and the others wait their turn. No message is needed to agree: the order is
   that of the partitions.

lab-small-blocks, where `local` takes 114 s and the running reducers have about 700 MB on each host. The first two have
the best length or width that I tried at each memory.

| Memory | Fixed | Aligned | Waves |
|---|---|---|---|
| 64 MB | 114 | 80 | 34 |
| 256 MB | 95 | 35 | 23 |
| 1 GB | 31 | 24 | 23 |

With ample memory the two predictive designs are close, and near the floor that the map slots set: the last job's maps
cannot end before 15 s. With little memory only waves keep most of the gain, so they were kept. A fixed read-ahead that is
too long for the memory is worse than none: 4 MB at 256 MB took 183 s and read eleven times the data for nothing.

## What went wrong

- **Impatience.** A partition lost its memory after two idle seconds. On 240 hosts, 1 GB was then *slower* than 64 MB:
  70 s against 38 s, with 71% of the data read for nothing. Lightly loaded hosts had filled their memory and were giving
  up on reducers that were only waiting for the busiest disk elsewhere. The patience now includes the time that one disk
  needs to fill the memory, and that run takes 22 s.
- **Holding for flash.** The first version assumed seeks until a read proved quick. On the Facebook trace, whose disks
  never limit anything, holding fetches to four a disk raised the mean of the first 120 shuffles from 13.8 s to 20.3 s.
  Nothing is held now until a read has been slow.
- **Oldest first, strictly,** would have let a tiny job wait 15 s for each fetch behind a large wave. A shuffle that is
  eight times smaller goes first. A finer order by size would differ from host to host, and then nobody's blocks are
  cached everywhere.

## What made no difference

On lab-small-blocks at 64 MB and 1 GB, reads of 8, 16 or 32 MB, one or two reads a disk, and two or four streams were all
within 6%. I expected to need large batches of admissions to keep reads long, and they hurt: waiting for 2%, 12%, 30% or
60% of the memory gave 34, 34, 37 and 42 s at 64 MB. A busy disk batches by itself, since more has been admitted by the
time it comes back to a file.

I did not build reading ahead during the map phase. It might save a tenth in the model, but on a real host a file that has
just been written is in the page cache already.

## The controller

It is not needed. Without one, a host learns of reducers from the requests that happen to reach it, and assumes that the
gaps are running too. With one, waste fell from 8% to 1% and the makespan by 4% to 9% on lab-small-blocks, and by 14% on
scenarios/small-blocks-mixed.yaml at 1 GB.

## Real processes

The first real run of lab-small-blocks took 66 s on 18 shared cores, and 34.5 s on 32 quiet ones, against 23 s simulated.
The disks were not the limit. Each of the 372,000 fetches is two round trips through seven or eight JVMs, none of them
warm, and costs over 2 ms of CPU in all, so the machine sets the pace and squeezes the baseline and the product together.
Profiles of the replay, the agent and the disk proxy were flat.

Huge pages, and Netty's pooled allocator without its checks, each saved about 5% of the CPU in one side-by-side run, and
more inlining cost a third more. None was adopted, since a fifth was needed. Delayed acknowledgements in the tunnel gave
nothing. Slowing the night to half speed should have taken the machine out of the picture, but the best run was still 58 s
against 46 s simulated, with 14% of the time spent waiting for a core. [Later work](data-path-speed.md#a-night-of-small-fetches) adopted two of
these, and found more of that gap.

## Blocks of middling size

`lab-night` gained nothing over `local`. Its hottest disk is busy from start to end under any gate, and its 12 MB blocks
lose a tenth of that to seeks: with `seek: 0ms` the night ends 8% sooner. Order cannot get that back. Makespans are
geometric means over seeds 1 to 9, at `--tolerance 20ms`:

| Design | `lab-night` | Elsewhere |
|---|---|---|
| Nothing | 89 to 90 | |
| Waves for these blocks too (six seeds) | 91 | Its mean job was 19% worse |
| Read waiting neighbours in one stream | 87 to 88 | |
| And predicted ones, on any disk | 87 | |
| **And predicted ones, on the host's busiest disks (kept)** | 85 | Eight nights of 10 to 18 MB blocks were level |
| The same for blocks of 40 MB | 86 | `sim-240` level, `knee-2`'s mean job 7% worse, and waits of up to 119 s |

A run delays those whose turn it was, so none starts while the queue is overdue. That took the longest wait on the eight
nights from 53 to 47 s and cost nothing.
