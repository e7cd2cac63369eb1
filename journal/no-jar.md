# Spark with no jar in the service

**Problem.** With the proxy gone, a site that allows no outside code in its shuffle service had no way to use Foreflow. Watching files and task logs alone gains nothing, since
the agent never learns what it may drop. The service can log each block that it has sent.

| Option | Why not, or why |
|---|---|
| A new event in the scheduler, for a block that was sent unasked | This was the plan. It needs its own counts, accounts, trials and recovery |
| A second `Source` beside the hook's | The same, but for the counts |
| **Tell each line as a hook would tell a block that it did not hold** | Chosen. The scheduler, the session and the hook's code are unchanged |

A fetch that is requested and ended in one batch was expected to mislead the scheduler into taking the disk for a cache. It does not, since it judges that by its own loads.

## Figures

[The race](../experiments/no-jar/README.md) has 400 reducers fetch 1,200 MB in blocks of 50 kB from one spindle, and checks every byte. The agent has 400 MB. Nothing limits the page
cache, so the direct runs can keep the whole shuffle, which flatters a large `read_ahead_kb`. The machine's load was high. These are seconds, of runs in turn:

| | Reducers in order | In random order |
|---|---|---|
| Direct, `read_ahead_kb` 128 | 76.0, 77.9, 78.2 | 138.8 |
| Direct, 1024 | 15.8, 15.2, 14.9 | Not run |
| Direct, 4096 | 12.2, 12.2, 11.8 | Not run |
| The hook | 9.8, 10.0, 10.3 | 53.7, 50.6, 49.6 |
| The log | 10.7, 10.7, 10.5 | 41.4, 48.4, 50.8 |
| The log, with one kill of the agent | 14.6, 15.1, 14.6, and 16.3 in a first try | Not run |

Holds were expected to win in random order. Here they did not: with the hook the disk read 3.3 to 3.7 GB, and with the log 2.0 to 2.6.

A kill costs about 4 s, where [with the hook](one-session.md#carrying-on-after-a-kill) it costs 2. The next agent takes what the file already holds as sent, and read at most 10 MB twice. It first
waits half a second for the executors' logs, which say whose each file is.

## Saying what it cannot see

The log shows no wait, so `verdict` would have called every disk idle. It now counts all reading in a period with fetches as a wait, which is still an upper bound, and says so.
On the same work it gave at most 75.4 s of 76.0 with the log, and 76.1 of 76.7 with the hook. `explain` and the metrics still show waits of zero.

## What failed

Commons IO's `Tailer` followed the file at first, and the figures above are with it. The test against real Spark, whose file rolls over every 200 kB, then hung in one of two runs.
`Tailer` ends for good if it looks between a rollover's rename and the new file. `RollingLog` goes by the file's inode instead.
