# Fewer wakings

**Problem.** The warehouse night is bound by cores as much as by disks, and each agent took 26 s of processor time in 130 s. The aim was under 10.
An agent that was short of cores delayed fetches by up to 12 s, and a new agent's first turn sometimes outlasted its leases.

**Result.** An agent takes a fifth less processor time, and wakes half as often. **The aim is missed.** A starved agent now holds nothing.

## How it was measured

The night had two workers on one shared machine, at loads of 50 to 180 on 32 cores. One worker ran 9bbfe0c1 and the other the new build, so both met the same load.
Each agent was told that it had about 700 MB of page cache, but the kernel was not held to that, so fewer bytes were read than on a true night. Only processor time means anything here.
It comes from each thread's `schedstat`, as do the wakings, which include returns from preemption. Stacks come from async-profiler. System calls were not counted.

## The roofline

The first, profiled night took 19.4 s of each agent.

| | Seconds | Why |
|---|---|---|
| The kernel, for pages: reading, dropping, activating and writing them | 6.4 | A third of the samples. All but activating, which takes 1.1 s, would otherwise be done by the servers, the flusher and reclaim |
| The events themselves, if the processor's caches were warm | Under 0.5 | An estimate: some 5,000 fetches, 5,000 loads and 5,000 messages of leases, at 3 to 30 µs |
| The rest | About 12 | 100,000 wakings, at over 100 µs each |

Tasks fill the processor's caches between any two wakings, so the agent pays for how often it wakes and how much code each waking touches. The floor is about 7 s.
The leases alone need 65 wakings a second.

## What each change gains

These are seconds in three nights, with the hosts swapped in the second. Each change has threads of its own, so its row is what it gains by itself.

| Threads | 9bbfe0c1 | Now | The change |
|---|---|---|---|
| Hooks' pipes | 0.79, 0.78, 0.80 | None | The event loop reads and writes them. A batch used to wake four threads |
| The event loop | 4.28, 4.23, 4.31 | 4.22, 3.89, 4.35 | It has taken on the pipes, and lost a second turn for each task from another thread |
| Watching files and logs | 2.37, 2.30, 2.38 | 1.24, 1.12, 1.21 | Logs are read every 40 ms unless paths are being chosen. About 0.35 s of this is from opening files with `openat2`, and not name by name |
| Collecting | 0.94, 0.78, 0.76 | 0.09, 0.07, 0.09 | G1 had shrunk the young generation to 2 MB. With 12 MB a night has 39 collections, and not 292 |
| Spare memory | 0.48, 0.41, 0.45 | 0.30, 0.26, 0.28 | No regular expression for each line |
| Pages | 7.14, 6.65, 5.65 | 6.51, 5.61, 5.52 | `openat2`, for about 0.4 s by the profile. The hosts' work differs too |
| **All** | **17.7, 16.8, 16.0** | **14.2, 12.6, 13.2** | |
| Wakings, in thousands | 105, 98, 96 | 50, 47, 52 | |
| Its own MB | 79, 82, 81 | 83, 83, 82 | |

The share of large bytes that were predicted did not suffer beyond the hosts' spread: 68, 81 and 64% before, and 70, 61 and 57% now.

Netty's loop runs tasks for up to a second before it looks at a timer. The agent had got round that in two ways, each of which cost a turn. Its own loop now alternates timers and tasks, and looks at sockets every 2 ms.
Linux updates a pipe's times at each use, so the hooks' directory should be in memory, as the default is. Pods' pipes are on a disk, but the agent mounts that read-only.

| Not kept | Why |
|---|---|
| Huge pages for the JVM (`-XX:+UseTransparentHugePages`) | The loop took 3.44 s against 3.83 in one night, for about 17 MB more |
| Tuning the loop's code | Its profile is flat. The scheduler has 28%, the controller's TLS and feed 19%, and the hooks' events 17% |
| Sharing a waking between the hooks' renewals and the controller's | About 0.3 s, by estimate, and the hooks' lease would lose 10 ms of slack |
| Waking the hooks' threads less | Both hooks' threads take 1.2 s together. A third of that could go, in the code that keeps the 200 ms promise |

I had expected the compiler and the work for each block to matter. The compiler takes 0.3 s, and a night has only about 5,000 fetches for each host.

`bench datapath` took the agent to 121 to 126 MB resident, in one run. Its speeds on the busy machine were 85 to 200% of direct's, which shows nothing.

## A cached job

These are the means of eight hosts' runs with new JVMs, in processor seconds. The jobs took 16 to 22 s on the busy machine, and their times showed nothing.

| | Executor | Shuffle service | Agent |
|---|---|---|---|
| Direct | 17.2 | 4.2 | |
| 9bbfe0c1 | 17.1 | 4.9 | 1.9 |
| Now | 17.6 | 4.6 | 1.7 |

That is within the spread, so **a cached job has probably gained little**. Its hook already held nothing, and its logs were already gathered. Half of the agent's time is the loop, which keeps
the leases whether or not there is work. In a shorter, profiled run, compiling took 29% and the hook's events 7%.

## An agent that is short of cores

500 applications, with 100 outputs each, fetched from 24 disks in memory. The agent shared one core with five busy loops. Its renewals are cheap and mostly stayed on time, while loads queued for seconds.
An agent that was starved harder did no harm, because its leases kept lapsing.

| | The slowest fetch, in seconds |
|---|---|
| 9bbfe0c1 | 2.6, 0.9, 10.0, 0.9 |
| The new loop, with no rule for this | 12.7 |
| With the rule | 1.6, 1.4, 0.4 |

The rule goes by how long the loop has been ready to run and had no core, which Linux counts. Waiting for over half of the time builds up a debt. At 0.75 s of debt the agent stops holding, and it begins again at none.
A first version judged each second alone, and would have stopped a new agent on a busy host just when holds gain most.
The rule is off where an operator has set `streams_per_disk`, since that limit is a promise.

Two other signs were considered. A loop that is never idle may only be working through a wide shuffle. A slow load of cached pages may be waiting for another program's read of them.

## A new agent's first turn

The archive of classes was made three seconds after the first start, so it had nothing that serves a fetch. Some 500 classes were loaded later, and 400 lambdas and method handles generated, many of them on the loop.
The launcher now makes the archive again when the first agent's list has grown. That took two more runs of about 5 s, at a low priority, once for each release and boot.
Strings are now concatenated with no generated code.

Three kills on two workers did not tell the builds apart. The longest turn was 166 ms with no archive yet, and then 81 and 46, against 46, 41 and 27 for 9bbfe0c1, whose archive had by chance caught a job. No lease lapsed in either.
So this cause is inferred from the lists.

**What a kill costs on disks that are capped in operations was not measured again.** In [the earlier runs](a-lighter-agent.md#the-question-for-separate-machines), a killed stage made about 400 to 600 more reads on each host.
Roughly half fall while the agent is away. A start takes 1.8 s of processor time, of which 40% is the compiler, and no other part stands out.
