# When is an agent hung?

An agent must be back within 2 s, and a kill that was not needed costs each of its fetches one of Spark's three retries.
Times are from the signal until a connection reached the server again, three runs each on a shared machine.

| Design | Killed | Stopped |
|---|---|---|
| Kill after 1 s of silence, then start a JVM | 0.75 to 0.79 s | 1.79 to 2.10 s |
| Start loading the replacement half way through the silence | 0.80 to 0.98 s | 1.22 to 1.45 s |

A spare that is always warm would be quicker still, but doubles the memory and would hold the old version through an
upgrade. It was not built. The rule below later added 100 ms to the detection.

## The supervisor killed a healthy agent

With 100,000 map outputs of 10,000 partitions on disk, the agent was judged hung three times while it listed them, and the
host fell back to plain forwarding for good.

1. The machine's load average was 240, so the first guess was starvation. The supervisor now looks at processor time: none
   means stuck, a whole core means spinning, and anything between gets 5 s. That rule is worth having, but was not the cause.
2. The second guess was the collector. Its log showed no pause over 150 ms.
3. Netty 4.2 runs queued tasks for up to a second before it looks at a socket or a timer, and the index watcher refilled the
   queue as fast as it drained. The first fix, a timer with no delay, did nothing: from another thread a timer that is already
   due runs as a plain task. It has to be set from the loop itself.
4. Each task also took a millisecond, to walk a new index through the offset cache and push everything else out. An output
   now works out its largest partition once, and caches only its first 256 offsets.

The same host now lists its outputs in 20 s without a restart.

## A full disk queue

On [real machines](earlier-figures/real-cluster.md) whose one throttled disk held everything, an agent went silent while
the job flushed its output. The supervisor killed it, and the replacement took 12 s to start from that same disk. The likely
cause is a small read or write on the event loop; it was not caught in the act. A loop that Linux shows in uninterruptible
sleep now gets 15 s. That rule has a unit test, and has not been run on those machines.

The real cure is to take the disk off the loop. Reading the code found six ways onto it: the adapters' lookups, the log, the
history, the mode's `fsync`, name resolution on each reconnection to a controller, and class loading. `EventLoopIT` now runs
an agent under the flight recorder, and fails on any file that the loop reads or writes. Two were not obvious.

**Classes.** A lab agent loaded about 1,250 classes from jars on its loop, some of them eight seconds in.

| Option | Verdict |
|---|---|
| Load everything that `Agent` can reach, at the start | 3,200 classes without Jackson or the JDK, at every restart. Counted, and not built |
| A recorded list of classes | Goes stale with each change and each library. Not built |
| A class loader that holds the jars | fastutil alone is 24 MB, and the JDK's own classes are not covered. Not built |
| Keep the files in the page cache | Kept. `sendfile` to `/dev/null` touches Java and every jar for 15 ms of CPU in 5 s |

Only the last also helps the replacement to start, which was the 12 s. It is not a guarantee, as `mlock` would be.

**The history.** The checker relies on an agent writing `ended` before any controller hears of it, even if it is killed at
once. A writer thread breaks that, and waiting for the thread is the stall again. So the line is written directly where that
cannot wait, on `tmpfs`, which is where the lab keeps it, and by a thread anywhere else.

One way remains: a host with more than 8 million offsets reads a page of an index when it predicts or reads ahead. The
scheduler's accounts assume that a size never changes, so an estimate in the meantime would have leaked memory.

## Giving way

Three failures in 30 s end in plain forwarding, since a fourth would use up a fetch's retries. The supervisor does not go
back by itself: that would cut every connection again, for an agent that will probably fail again.

## One stalled reducer could lock every disk

Small fetches pipeline, and each holds a disk slot until its bytes are read from the server. A reducer that stopped reading
would have kept up to fifty. This was found by reading the code, not in a run. The agent now reads the pipelined bytes
regardless, less than a chunk in all, and offers no more, so a stalled client keeps one slot.
