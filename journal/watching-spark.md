# Watching Spark from outside

## Whose file is this?

A shuffle's key must be the same on every host, so it needs the application's id. In a standalone cluster an index lies
at `spark-UUID/executor-UUID/blockmgr-UUID/xx/shuffle_0_7_0.index`, and nothing in that path names the application. Two
applications on one host soon both have a `shuffle_0_7_0.index`.

| Option | Verdict |
|---|---|
| Take the directories from `RegisterExecutor` | Exact, but sent once. A restarted agent has missed it, and without the shuffle service it is never sent |
| Watch the whole disk, and hold outputs back until their owner is known | Rejected on paper: a second table of ownerless outputs, and watches on every spill directory |
| Read the first lines of the executor's log | Exact, and survives a restart. Needs `INFO` logging |
| Search the disks for the file that a reducer asks for | Always possible, but ambiguous between applications |

The adapter uses the first, third and fourth, and watches only directories whose owner it knows. When the search finds two
candidates it gives no answer: a wrong size would mislead the gate, and an ungated fetch only costs time. The demo starts
new agents for each policy under executors that are already running, so the log path is exercised in every run.

A wrong guess: I expected one fetch to reveal two directories, because an index and its data hash separately. With two
directories the two names' hashes had the same parity, and the test of the search failed until it fetched a second map.

A registration is believed only after the server has accepted it, so an unauthenticated client cannot make the agent watch
a directory.

## Whose reducer is this?

`Running task 6.0 in stage 3.0` names no shuffle, and 6 is the partition only in plain first attempts. Requests alone are
always right, but come later. Logs alone are wrong for every coalesced stage. So each stage keeps a score of requests that
agree and disagree with its lines, and an application that has once coalesced must earn trust again in each stage.

In the demo's cluster, a sort and a grouping together were predicted with a share and a precision of 1.00. With the skewed
SQL join beside them the precision fell to 0.83. The join alone had 0.40. Its first wave starts before any request can
warn that indexes are not partitions, and splitting a partition shifts every later index. Executors log `Code generated in`
during a SQL job's maps, so that line now withdraws trust in advance, which gave 0.55 with the same share (0.90, 0.91; one run
each). I had expected it to remove most of the error. Most of it had another cause: see
[split-partitions.md](split-partitions.md).

The score had a flaw of its own. Forty agreeing tasks bought twenty disagreements, but one split partition shifts every
later index. I found this by reading, and have not measured its cost. In a SQL application one disagreement now ends the
trust, and a stage that reads two shuffles never gets it.

## How many subdirectories?

Only the registration says, and a restarted agent has missed it. A setting of our own would be one more thing to keep equal
to Spark's, and applications may differ. Keeping each file's real path would not do either, since the data is renamed into
place after the index is seen. But a subdirectory is a remainder of the name's hash, so the number divides (quotient -
subdirectory) for every file, and the greatest common divisor of two or three files is usually the number itself. Until then
a data file's path may be wrong, which costs one read-ahead.

## Lookups

A request can overtake the watcher, and the file was then looked for on the event loop.

| Option | Verdict |
|---|---|
| Pass the stream ungated, and look in the background | Simplest, but the watcher is late just when the disk is saturated and the gate matters |
| Hold the call that opens the stream | The server has not authenticated it yet, so anyone could start searches |
| Hold the server's reply | It could be put back only between two frames, one of which may be 2 GB |
| Hold the chunk requests (chosen) | They are small and whole. All of a connection's later requests wait behind them, because downloads must stay in order |

A missing page of offsets could be answered with an estimate and loaded later. Read-ahead takes and gives back memory by
asking for sizes twice, so an estimate that changed would leak. Instead whole indexes stay in memory while they fit, and a
request's pages are loaded off the loop. Past 8 million offsets, prediction and read-ahead still read pages on it.

## Old logs

A worker keeps its executors' directories for days or for ever, and each had a watch. A cap with eviction needs a signal to
bring back an idle executor that wakes, and there is none. So a log that has been silent for 30 minutes is let go, and all
are looked at again every 30 s. A woken executor loses at most 30 s of hints, which its requests replace.

## Offsets

100,000 indexes of 10,000 partitions are 8 GB. Caching whole indexes in 75 MB would hold 900 of them, and each reducer
touches all 100,000, so a least-recently-used cache would never hit. Pages of 64 offsets hold one page of every index in the
same memory, and reducers run in waves of neighbouring partitions. The watcher's thread reads each new index whole; the event
loop reads one page on a miss, and a whole index only when a request overtakes the watcher. In `LargeHostTest` the first
reducer of a wave misses on every block and is labelled about seven times slower than the rest.

## Frames are passed whole

The first design streamed any large client frame through in pieces. That is unsafe: the gate may release a held request
between two pieces, in the middle of the other frame. Client frames are now taken whole up to 4 MB, and anything larger, or
an upload, makes the connection opaque after the held requests have been let go.

## A test that depends on Spark's placement

`SparkIT.followsExecutorsThatComeAndGo` failed once under load, with no predicted size to check. The answer was right, but Spark's own
metrics show that it read every byte from the reducer's host, so no fetch reached an agent. The sort took 43 s, where three runs under
`stock` took 9 s and did not show it. The test lets executors idle for 2 s, less than the 3 s that Spark waits for a preferred host, and
Spark is [known](https://github.com/apache/spark/pull/18874) to release executors then while tasks are pending. That it was left with
one host this way is an inference, since the logs were not kept. The test assumes remote reads without forcing them. It is unchanged;
`spark.locality.wait=0` is the first thing to try.
