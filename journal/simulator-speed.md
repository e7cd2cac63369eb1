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

Each cell is seconds of wall time / of processor time under `foreflow`, from one run on a shared machine. The figures of one column
are from the same minutes.

| Options | `small-blocks-mixed` | `sim-240` | `waves-a` | `waves-a` again, in the same JVM |
|---|---|---|---|---|
| The defaults | 10.2 / 40 | 27.7 / 63 | 68 / 110 | 57 |
| `FreqInlineSize=100`, `InlineSmallCode=1000` (kept) | 6.5 / 15 | 15.1 / 26 | 71 / 80 | 61 |
| `FreqInlineSize=150`, `InlineSmallCode=1000` | 4.7 / 16 | 21.7 / 39 | | |
| `FreqInlineSize=100` | 3.6 / 12 | 19.8 / 32 | | |
| `FreqInlineSize=50` | | | 88 / 94 | 94 |
| `InlineSmallCode=500` | | | 73 / 94 | 65 |
| `MaxInlineLevel=4` | | | 67 / 98 | 63 |

The kept pair costs about 5% once everything is compiled, and saves 25 to 60% of a whole run's processor time.

These gained nothing: a young generation of 8 or 16 MB, meant to stay in the cache (63 s against 41, and 77 against 71);
`UseCondCardMark` on Harrow's night; turning off loop optimisations or speculative traps; and the quick compiler alone (85 s against 41).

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

Several times faster was not reached for the large nights. After those changes the largest item is 5% of the simulating thread, and
each is a miss on an object that the event does need. Halving the time would mean laying the scheduler's state out in arrays, which
would cost its readability.

On Harrow's night the racks' threads wait for about half of the time. Half of that is the hub's serial turn, and half is that ten zones
of a few events each do not end together. Four threads take 1.5 times as long as seven. Longer windows or more zones would help, but
they change the results.
