# A lighter agent

**Problem.** A cached job that keeps every core busy was 9% slower than without Foreflow, where 3% is allowed. Killing every agent cost 7 to 9 s on disks that are capped in operations,
where 3 s is allowed. And the agent's 100 MB come out of the page cache.

**Result.** A kill costs about half as much, and the agent's own memory is a quarter less. **Both aims are still missed.** Figures are seconds. "Quiet" is one idle machine of 32 cores
with six workers, and "busy" a shared one at loads of 40 to 170, where only processor time means anything.

## Where a cached job's time goes

On the busy machine, with three workers, these are one worker's processor seconds in the job. Its executor takes 16 to 18 either way.

| | The agent | The shuffle service, direct | With the hook |
|---|---|---|---|
| Service and agent have just started (two runs) | 1.50, 1.53 | 5.5, 6.0 | 7.2, 6.3 |
| They have served the job twice (`cached-warm`, one run) | 0.56 | 1.23 | 1.38 |

So a cold host pays about 11% more processor time, and a warm one 4%. The service's part is nearly all its optimising compiler, which inlines 12% more bytecode with the hook.
The agent's profile is flat. When warm, a fifth is watching files and logs, a fifth the controller's lease and feed, and an eighth the hook's events. An idle agent took 6% of a core, since
each waking finds cold caches and costs 0.2 ms or more.

I expected the work for each block to be the cost. It is 3 µs, or 8% of a warm agent's time. So a hook that only sums up a cached stream was designed, and not built.

| On the quiet machine, in turn | The job | The agent's processor time | Its own MB |
|---|---|---|---|
| Direct | 10.49, 6.53, 6.27 | | |
| e7be228b | 8.91, 8.60, 7.47 | 1.77, 1.91, 1.61 | 94 |
| Fewer wakings, less marking by G1, and an archive of classes | 8.99, 7.55, 7.35 | 1.77, 1.32, 1.43 | 99, 70, 70 |
| That, and compiling ten times sooner | 7.40, 7.32, 7.64 | 1.09, 1.05, 1.12 | 109, 82, 81 |

The first runs were slow for most, and had no archive yet. The last row was not kept: it costs 12 MB for good, and the job was no shorter. **The third row is still 16% behind direct** in its last two runs.
Its changes were not raced one by one. At rest, the door's thread fell from 7.5 to 1.8 ms in each second, and the loop's wakings from 180 a second to 130.

On a night of two workers on the busy machine, the agent took 14.1 and 19.8 s and 110 to 116 MB before, and 16.0 and 16.6 s and 82 MB with the disks' [one order](one-order.md) as well. Collecting and the door
fell by 1.5 s, and the rest follows what is read. Watching did not fall, probably because that night has large blocks, whose reducers must be heard of at once.

**Not built:** the hooks' pipes on the event loop itself, whose two threads take 6% of the agent's time on that night. [That came later](fewer-wakings.md). A low priority for the compiler, which could then hold up a safepoint, and so every lease.

## Memory

`bench datapath` once took the agent to 172 MB resident, though its collector's log shows 15 MB live. G1 doubles a small heap after a few slow collections, and fills it with garbage. These peaks are from the busy machine, and include about 22 MB of mapped files:

| The heap grows | Resident MB, with 10 kB blocks |
|---|---|
| As G1 likes | 172, 127 |
| By 10 MB at a time, with at most 16 MB young | 132, 148, 155, 152 |
| By one region at a time, and half as readily | 125, 131, 136, 135 |

The archive of classes moves about 25 MB from the agent's own memory to a file of 50 MB in `/dev/shm`. The benchmark does not count that file against the agent, as it does not count Java or the jars. So it saves a host no memory, only time.

## The question for separate machines

**What does killing every agent cost on disks that are capped in operations, now that a restart is quicker?**
One machine has no such disk, and no small page cache for each worker. It needs a master and six workers, since with five or fewer every reducer prefers some host.

| Reduce stage | Undisturbed | Killed | Until the agents were back |
|---|---|---|---|
| 94cc3442 | 14.0, 13.2 | 22.3, 19.2, 18.4 | 3 to 5 |
| With the archive, no reflection for the command line, and TLS set up on another core | 21.0 | 28.9 | 7 to 8 |
| And a start that reads no disk | 26.5, 11.1 | 24.3, 17.8 | 1.2 to 2 |
| And old outputs known as old | 17.6, 11.4, 11.7 | 23.7, 14.9, 15.8 | 1 to 2.5, and once 6 |

**The archive first made it worse.** I had blamed the JVM's start, which those three changes took from about 1.5 s to 0.8 on the busy machine. But those machines keep their system on the shuffles' disk, which thrashes while no agent runs. The launcher's small
programs and the system's libraries had been evicted, and finding the archive had added six programs. A restart now runs none but Java, and the agent keeps cached all that it maps.

**A new agent threw its predecessor's work away.** The cache fell from 337 MB to 73 as it started. It took Spark's old outputs for ones just written, dropped their tails, and read their heads back in small pieces.
An output whose index is older than the agent is now left alone.

A kill still costs 3.5 to 4.1 s. The disks give almost nothing while the agent is away, and take another 2 to 4 s to get back to speed. We infer that what the server read meanwhile has cut the next runs into pieces.

With MapReduce on one spindle of the busy machine, a kill cost 0.9, 3.1 and 1.2 s. The new agent's lease lapsed in the second. At twice the load, and before the last row, it had cost 3.8, 4.3 and -1.0.

The first run of each series was slow with no kill. Single hosts began it with 150 reads a second of about 10 kB, which suggests [holes left by DAMON](each-byte-once.md#blocks-of-11-kb) in the outputs' cached heads. The
killed run of 23.7 began so too, and one of its hosts lost half of its processor time to other tenants. 94cc3442 never ran first, so it may do the same.

The archive had two more faults. Listing classes for a fixed 5 s caught an eighth of them on a busy machine, so the launcher now waits for the start's last class. And Java 17 shares no jar whose path has a space.

## Cold indexes

A new agent's lookups time out while its disk thrashes, and a stream was then forgotten. It is now released but still followed, and its files are looked for again every half second.
Its requests then drive reading ahead. Only a unit test shows this.

## A DataNode's reads

The hook [seemed](scans.md#what-it-costs-elsewhere) to slow a lone stream by 4%, and cached reads of 64 kB by 7%. Those rounds had probably each used a new agent. These are the medians of 14 rounds in turn,
of [a rig](../experiments/lighter-agent/README.md) that tells the two apart, on the busy machine:

| | No agent | An agent's first round | Its second |
|---|---|---|---|
| One stream of 256 MB | 1.84 | 1.90 | 1.81 |
| 3,000 cached reads of 64 kB | 0.96 | 0.88 | 0.92 |
| 1 GB from the cache | 0.64 | 0.63 | 0.63 |

So a new agent's first read costs 60 ms, and nothing else shows. I had suspected the hook's `mmap` for each 4 MB, and left it. Cached rounds vary by half. In six earlier ones at twice the load, the gigabyte took
0.81, 0.84 and 0.99, and once 4.38 with the agent.

## The code

| Removed | Why it was there |
|---|---|
| A request, a fetch and four queues for each chunk, and a turn for each connection | The session had also served a proxy. The hook keeps the order |
| A guard with a method for each of the scheduler's | One reflective call does |
| A second book of applications' shares, a second patcher, and three descriptions of servers | They grew apart |

That is about 720 lines, and the changes above added 110. The larger mechanisms that were looked at each keep a promise of the manual: the search for files with no log, parking departed executors' directories, lookups that overtake the watcher,
the relay's own process, and serving quiet connections out of turn.
