# Room for other reads

**Problem.** A reader that asks for 128 kB at a time [got about one piece for each second of the agent's runs](bugs/cached-blocks-starve-behind-read-ahead.md).

**Decision.** The agent and the others take turns. [The manual](../docs/internals/page-cache.md#room-for-other-reads) has the rules.

| Rejected on paper | Why |
|---|---|
| A shorter queue | Even one slice and two seeks take 60 ms, and such a reader needs 256 pieces for 32 MB |
| A lower I/O priority | The runs are already in the drive's own queue |
| Scheduling cached partitions too | It would leave out broadcasts, local reads and other programs |
| Pausing only once the counters show another reader | While 50 MB are in flight, they cannot show 128 kB |

We feared that tasks which read their own host's files would get ahead of the runs. These are simulated makespans in seconds, each the mean of four seeds. The single shuffles have 9.6 GB, on the night's six hosts.

| | `sim-warehouse` | 100 kB blocks, 128 kB of read-ahead | With 2 MB | 1 MB blocks, 128 kB | With 2 MB |
|---|---|---|---|---|---|
| No Foreflow | 159.1 | 120.5 | 44.1 | 54.6 | 30.9 |
| No pauses | 145.6 | 33.3 | 28.7 | 28.8 | 28.1 |
| The queue runs out, with no pause | 146.5 | 25.3 | 25.3 | 29.2 | 25.9 |
| **Others keep the disk at a quarter of its rate** | 145.6 | 27.2 | 28.1 | 28.9 | 29.0 |
| At half | 145.9 | 26.5 | 26.6 | 26.0 | 27.6 |

Half costs a little less there, but would shut out a few readers that take the head from each other. On a spindle of 50 MB/s, on a very busy machine, one run of real Spark read the cached partitions in 3.0 s and the shuffle
in 22.9 s. Plain Spark took 2.1 and 49.6 s. All of these were measured before cached runs were let past the pauses.

**Not measured:** the night on a real kernel.
