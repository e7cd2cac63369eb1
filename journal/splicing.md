# Splicing, and where the data path's time goes

The goal was 25 Gbit/s and 100,000 small fetches a second on two cores, and a job whose data is all cached within 3% of direct.
The first is met here. The other two were taken up again with [a short path](short-path.md).

## The limit

An agent in `pass-through` parses nothing and splices everything, so it shows what the kernel allows one thread. These are
medians of three runs over loopback with CUBIC, between a server and a client written in C. The agent had two cores and used one.
The scheduler was that of 9d46a64, before it asked the kernel what is cached.

| | 10 kB blocks, fetches/s | 100 kB blocks, GB/s | 8 MB blocks, GB/s |
|---|---|---|---|
| 32c34be | 39,000 | 1.70 | 2.50 |
| Splicing large blocks, joined writes | 46,000 | 1.48 | 3.32 |
| The same in `observe` | 49,000 | 1.46 | 3.18 |
| The same in `active`, with the optimising compiler | 95,000 | 1.83 | 3.54 |
| `pass-through` | 172,000 | 3.23 | 3.15 |

So a small fetch costs 6 µs in the kernel, and 16 µs in Java as the quick compiler leaves it, or 5 µs optimised. A profile is flat.
With BBR the 8 MB row falls to 1.66 for 32c34be and 1.73 now, because its pacing timers then set the rate.

## How it splices

| Option | Verdict |
|---|---|
| Netty's `spliceTo` | Its source shuts the input as soon as the peer has closed, even in mid-block, and it takes a pipe for each socket. Not built |
| A thread and a pipe for each connection | 4 to 5 GB/s in a prototype, but thousands of threads, and pipes that frozen readers would pin |
| After each ordinary read, splice what has arrived of the block through one shared pipe, and copy out whatever the client's socket refuses | Kept. Netty needs no new state, the pipe is always empty afterwards, and a slow reader falls back to the counted, copying path |

A block's last byte always takes the ordinary path, so the parsers need no second way to end a block.

The first threshold was 64 kB, which made 100 kB blocks slower (0.75 against 0.91 GB/s for each core, one run on a busy machine). Each
send costs more than the copy that it saves. [Corking the socket](../experiments/corked-splice) brought that back to level, 2.23 against 2.24 GB/s
in `observe` with the optimising compiler, so the threshold is 256 kB and there is no cork. Joining a read's slices into one
write removed 6% from a profile, and was not timed by itself.

## One loop

Large blocks reach the goal on one loop. For small ones two thirds of the time is the parser's, the meter's and the scheduler's, and
those share the host's state, so moving the sockets to other loops could gain a half at most, for two thread hops on each request. It was not built.

## The optimising compiler stays off

It doubled small fetches after 8 s of warming. With its thresholds raised twentyfold it still cost each agent 1 s of processor time
and 30 MB in a real job, and did not shorten the job. On a host that is short of page cache those 30 MB matter more, and no
hard disk delivers 50,000 blocks a second. With Spark's own client and 5 s of warming it gave no gain yet (24,000 to 35,000 fetches a
second), and the process reached 340 MB.

## A wrong reading

The benchmark's `cached` job first showed Foreflow faster than direct, 7.4 against 8.4 s. Direct had always run first, on a shuffle service
that was still cold. With direct both before and after, on six workers in network namespaces of one machine:

| Round | Direct, first | Foreflow | Direct, last |
|---|---|---|---|
| 1 | 8.4 | 8.0 | 5.4 |
| 2 | 5.9 | 6.5 | 5.4 |
| 3 | 6.5 | 7.4 | 6.1 |

That is 18% over the mean of its neighbours, at the median. Each agent used 3.1 to 3.6 s of processor time, of the 26 to 32 s that its four
cores had. Copying its 1.3 GB should explain about 1 s. The rest is not broken down. A fresh JVM's compiling, watching the maps' files and
checking the page cache are the suspects. Blocks of 100 kB would also gain from `pass-through`'s way of splicing many at once, which
needs the agent to trust the index for where heads fall.
