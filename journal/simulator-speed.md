# Why the simulator had become slow

## The problem

Harrow's night had been seen to take 25 minutes on eight cores, where [it once took 383 s](simulator.md#speed). Sweeps over seeds
had slowed too. The simulator runs the product's scheduler and planner, so I expected a quadratic scan in one of them.

## What the profiles showed

There was no such scan. No method of ours had more than 4% of the samples on `waves-a`, Harrow's night, two warehouse nights or
the nights of small blocks (async-profiler). Three other things accounted for the time.

**A crowded machine.** On a node of eight cores that ran nothing else, b54f342a played Harrow's night in 747 s. The work is bound
by cache misses, and neighbours share the last cache. One run of `waves-a`, which has one thread and 44 MB of live objects, took 41 s
on a quiet machine and 85 s on the same machine beside other JVMs, with cores to spare. Only runs made side by side can be compared.

**The compiler.** On nights of under a million fetches, the simulating thread had only 13 to 41% of the process's samples. The rest
was HotSpot's optimising compiler. Each kind of event ends in the same scheduler, and the compiler copied it into every one of them.
Meanwhile the night ran in slow, instrumented code.

**More work for each fetch.** `waves-a` took 29 s at 32c34be and 41 s at b54f342a, side by side. The block cache asks five policies at
every decision of a disk, and fetches now take turns on shared connections.

## Options for the JVM

Each cell is seconds of wall time / of processor time under `foreflow`, from one run. The runs of a column were side by side on a machine
with cores to spare. Where every core has a simulation, as in a sweep, the second figure is the one that counts.

| `FreqInlineSize`, `InlineSmallCode` | A warehouse night | `sim-240` | `sim-240-small-blocks` |
|---|---|---|---|
| 325, 2500: the defaults | 16.9 / 69 | 16.2 / 51 | 89 / 130 |
| 200, 1200 | 17.1 / 44 | 19.2 / 40 | 86 / 110 |
| 150, 2500 | 11.6 / 32 | 20.7 / 40 | 105 / 127 |
| 150, 1000 (kept) | 11.7 / 27 | 21.9 / 35 | 94 / 108 |
| 100, 1000 | 11.0 / 23 | 19.9 / 31 | 106 / 118 |

The kept pair saves 17 to 60% of the processor time. With cores to spare, it wins on one of these nights and loses on two.
I first chose the last row, from runs that followed one another, in which `sim-240` seemed to go from 27.7 to 15.1 s. Side by side
that gain in wall time was gone, and the longest night was 14 to 19% slower.

These gained nothing on `waves-a`: `MaxInlineLevel=4`; a young generation of 8 or 16 MB, meant to stay in the cache (63 s against 41, and 77 against 71);
turning off loop optimisations or speculative traps; and the quick compiler alone (85 s against 41). Nor did `UseCondCardMark` on Harrow's night.

## Fewer cache misses

One commit, c8344331, made the changes below. Together they took 6% off a first run of `waves-a` and 11% off a second. Each alone is
below the noise, so the figure beside it is its share of the profile before. Reports were byte-identical under `local` and `foreflow`
on four nights, among them one with Hadoop and one with faults.

| Change | Share |
|---|---|
| Gangs' queues are threaded trees, and a queue with nothing earlier is not walked | 4% of `waves-a` |
| The planner keeps a host's disk readings in one array, and not in their messages | A third of a planning round on Harrow's night |
| Critical reducers' blocks are listed by disk | 4% of Harrow's night, without its spinning |
| A fetch carries its partitions, so that searching a queue does not follow two pointers for each | 2% of `waves-a` |
| Policies with nothing queued on the host answer at once, and the gate uses no streams | 2% |

## What is left

Several times faster was not reached. After those changes the largest item is 5% of the simulating thread, and
each is a miss on an object that the event does need. Halving the time would mean laying the scheduler's state out in arrays, which
would cost its readability.

On Harrow's night the racks' threads wait for about half of the time. Half of that is the hub's serial turn, and half is that ten zones
of a few events each do not end together. Four threads take 1.5 times as long as seven. Longer windows or more zones would help, but
they change the results.
