# A short path for cached blocks

Small fetches had fallen from 46,000 a second to 27,400, against a goal of 100,000 on two cores. A job whose data was all cached was
3.4% slower than direct, and its agents each used 4 s of processor time for 1.6 GB. [The earlier profile](splicing.md) was called flat.

## The limit

[A bare relay in C](../experiments/bare-relay) carried the same loads between Spark's own server and client. These are single runs on a
virtual machine of 8 cores, but for the first row, which is three runs on one of 32.

| Relay | 10 kB blocks, µs a fetch | 100 kB blocks, µs a fetch |
|---|---|---|
| One thread that copies, 32 cores | 8.3 to 9.2, or 105,000 to 118,000 fetches a second | |
| One thread that copies | 8.4, and 10.7 under BBR | 35 |
| The same with a receive window of 2 MB | 9.4, and 9.1 under BBR | |
| One thread that splices | 7.6, and 12.0 under BBR | 25 |
| Two threads that copy | 12.5 | 34 |

So the goal leaves one thread about 1.3 µs a fetch for all that is not the kernel's. The agent took 32 µs in all.

## Why it had regressed

The profile was flat by method, but not by thread. A third of the samples were in the four threads that load pages. The benchmark reads its
shuffle again and again, so every request found its block unloaded, and each caused a `stat`, an `open`, an `fadvise` and two hand-overs
between threads, to learn that the block was there. The 27,400 was also a slow day: the same commit gave 45,000 to 50,000 on a quieter machine.

## What each change gained

Each row adds to the one above. They are medians of three runs of `bench datapath` on the 8 cores, where direct Spark itself reached only
50,000 to 100,000 fetches a second, so processor time says more than the rate. Runs differ by 10%.

| Change | 10 kB: µs a fetch | Fetches a second | 100 kB: µs a fetch | Resident MB |
|---|---|---|---|---|
| b54f342a | 32.5 | 37,300 | 64 | 142 |
| Decide once for a stream, only count its fetches, and forward its frames in runs | 16.9 | 57,300 | 56 | 139 |
| No loads while all is cached, but one probe every 20 ms | 10.4 | 73,900 | 49 | 129 |
| Probe every 50 ms, and look at no index to see that a block is small | 11.5 | 66,800 | 52 | 132 |
| Another series, with no composite registry behind the histograms | 12.4 | 78,900 | 46 | 125 |
| Send each read on before the next socket is read | 10.9 | 86,900 | 48 | 104 |

The fourth and fifth rows are within the noise, and were kept because a profile showed 2% for each. In the last row, 32 connections' reads
no longer each hold a buffer until the loop's turn ends.

| Tried, and not kept | 10 kB: µs a fetch | Against | |
|---|---|---|---|
| The optimising compiler, with less inlining | 12.0 | 11.5 | 159 MB. With its defaults, b54f342a fell from 51,000 to 23,000 a second in its first 6 s |
| More inlining by the quick compiler | 11.9 | 11.5 | |
| One cached buffer of each size | 11.6 | 10.9 | |
| Reads of at most 256 kB, or 128 kB | 13.6, 12.8 | 11.6 | |

Three quarters of the loop's time is now in `recv` and `send`. A second thread is the only large step left, and was not built. Netty
closes a descriptor on its own loop whenever a read fails, so a helper that only writes could write to a descriptor that has been reused.
Giving the clients' sockets a loop of their own is safe, but it adds two wake-ups to every read, and wake-ups are what a real job pays for.

On 32 idle cores, three runs in turn gave 45,400 to 50,100 fetches a second at b54f342a, and 74,500 to 89,200 at a2c435a5, which lacks the last two rows. Under BBR they gave
37,500 to 48,200, and 71,200 to 85,700. On a slower machine of 8 cores, b07fd215 gave 59,100 to 67,700 against 27,700 and 29,600, and the same 3.2 GB/s for large blocks.
The goal of 100,000 is missed.

## What a real job pays for

The short path made the benchmark three times cheaper, and a real job only a tenth. That was my wrong guess. In the real-kernel benchmark's `cached`
job an agent passes 16,000 blocks in 10,000 wake-ups, on cores whose caches Spark has just filled, and each wake-up costs 270 µs. A profile of
one of three workers at b54f342a:

| Part | ms |
|---|---|
| `recv`, `send` and `epoll`, of which 330 is copying | 830 |
| Parsing, metering and scheduling | 640 |
| The rest of the loop: Netty, the interpreter, interrupts | 880 |
| Compiling | 680 |
| Watching files and logs, on three threads | 480 |
| Messages to and from the controller, mostly TLS in Java | 350 |
| Reading `/proc/meminfo`, and loading pages | 160 |

The job's time varied by 10% or more from run to run, so variants were compared by the agent's share of the worker's busy time, which repeats to about 0.2 points.

| Build | Agent's seconds | Share | Runs |
|---|---|---|---|
| b54f342a | 3.85 | 7.9% | 4 |
| The short path, probes, and lazy watching | 3.60 | 7.1% | 4 |
| And compiling 5 times later | 4.43 | 9.0% | 4 |
| Or 5 times sooner | 3.04 | 6.4% | 4 |
| Or 20 times sooner | 2.90 | 6.1% | 3 |
| Or huge pages | 3.62 | 7.2% | 3 |

I had expected later compiling to save time. But most of the agent's code runs a few times a second, and so stayed interpreted for much of the first
job. Ten times sooner was chosen. Part of its gain only moves work to the agent's start, which takes 0.15 s more of processor time and no longer. It adds 4 MB, which a smaller first
heap takes back. The shuffle service uses about 1 s less behind the agent than it does direct, since it sends only over loopback.

The profile also showed that the first reducer stalled the loop for 150 ms. A protocol message was a map's key, and its hash loads every descriptor.

## Watching lazily

In a session of short queries, the three watching threads took 1.7 s in 36 s, and 0.7 s when events were gathered for 50 ms. Doing that whenever all
is cached would have cost predictions: large fetches are steered even when they are cached, and a late log line is already the commonest
miss. So logs have an inotify instance of their own, and are read lazily only on a host that has seen no large block for a minute.

## Not built

- **Splicing blocks of 100 kB.** It would save at most the 330 ms of copying, and add calls to each wake-up, which carries only 160 kB.
- **Waking less often with `SO_RCVLOWAT`**, for the same reason.
- **A rehearsal at start**, as the controller has. It would move about 1 s of compiling out of the first job, and into the moment when a restarted agent is busiest.

A shorter time slice for the loop (`sched_setattr`, 0.3 ms) should let it preempt busy tasks. Beside three busy loops on its two cores, one
fetch took 1.1 and 2.1 ms at the median with it, and 0.6 and 0.7 ms without.

## Finding out that it is no longer true

A probe loads one random block that has not been sent, and never the block that is asked for, which the server may reach first. The first design
probed only when a stream opened. A wave's streams all open within one interval, so a half-evicted shuffle could have passed unscheduled for a whole
wave. Probes now also go on while blocks pass.

## The whole job still misses

With Spark's default locality wait, runs of the `cached` job on six workers took 12 to 31 s with or without Foreflow. On uneven machines one host ends up with a
fifth of the output, reducers prefer it, and the other slots idle for 3 s at a time. That also hid the agent's cost, so the cached works now set the wait to 0
for both sides. The workers are then about 85% busy, and the job's time follows their processor time. These are means of four or five runs in turn, at e654ecc8.

| | Job, s | A worker's busy seconds | Of which the agent's |
|---|---|---|---|
| Direct | 12.9 | 43.0 | |
| Agents in `pass-through`, which parse nothing and splice everything | 14.6 | 47.7 | 2.5 |
| Agents with no controller | 14.7 | 48.2 | 3.1 |
| Foreflow | 15.2 | 49.1 | 3.6 |

So even a perfect data path would leave two thirds of the cost: a second trip through TCP, a cold JVM, the watchers and the lease. To come within 3% on saturated
cores, the bytes would have to avoid the agent, and nothing lets it hand a client's socket to an unmodified server.

## Short TPC-H queries

Three rounds of `demo scenarios/spark-tpch-short.yaml --repeat 2` for each commit, in turn, on 32 idle cores. These are means in seconds.

| | Whole run, `stock` / `foreflow` | First query | Worst other query |
|---|---|---|---|
| b54f342a | 34.1 / 32.5 | 2.45 / 3.02 | 19, by 6% |
| 5c2cc6ba | 32.7 / 29.8 | 2.45 / 2.61 | 20, by 1% |

The lab's disks are emulated, so the short path plays no part here. The earlier compiling and the mended stall are the likely causes, but the read-ahead changed
between those commits too, and they were not timed apart. On 8 cores, which the lab saturates, `foreflow` was 13 to 16% slower in three rounds before the earlier compiling.

## The last figures

At b07fd215, eight runs of each gave a median of 14.3 s against 13.1 s, which is 9% slower, or 6% by the means. Eight of each at e654ecc8 had given 15%. Four sessions of short
queries gave 34.4 s against 32.9, and six at e654ecc8 had given 37.9 against 34.1. The aim of 3% is missed.

Of the 0.8 s between the last means, 0.5 s is in the map stage, where no byte passes through the agent. The agent uses 0.65 s of a worker's 17 there, which explains only a third
of it, and the rest was not found. That is the place to look next. The watchers are not yet lazy then, because a fresh agent has made no load, and every file event wakes a thread on a busy core.
