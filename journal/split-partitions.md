# Predicting under adaptive execution

## The problem

The demo's skewed join had a precision of 0.55, and pulled the demo's down to 0.80-0.83. I traced every prediction and every
request of two joins, and added them up by partition. All the waste was in three split partitions. One of 12 MB had been
announced as 191 MB, for two reasons:

- Each of its tasks was taken to read every map, where it reads a run of consecutive maps.
- A partition had one reader at a time, so each request from another host cancelled the rest and announced it again.
  Speculation does the same to a plain job.

## Options

| Option | Verdict |
|---|---|
| Spark's debug line, which has the exact ranges | Not logged by default |
| `Getting N non-empty blocks` | Names no task, and a host that runs only split tasks does not know how many maps there are |
| Predict nothing of a hot partition | Precise, but a hot partition that is not split is the largest transfer of its job. In `spark-joins.yaml` one split partition is 42% of its join's bytes beyond first requests |
| Guess the run from task ids | They follow launch order, which locality shuffles |
| Relay which map each host has asked for, and fill the gaps (chosen) | The source knows its maps' places from its executors' logs. Only requests that could not be foreseen are relayed |

One run each, on a shared machine, of the two traced joins together:

| Version | Precision | Share | Beyond first requests |
|---|---|---|---|
| Before | 0.27 | 0.80 | 0.95 |
| Fill every gap between one host's requests | 0.88 | 0.74 | 0.93 |
| Only gaps that one task could span; whole only after 250 ms alone | 1.00 | 0.73 | 0.92 |

The second row failed because Spark often runs two tasks of one partition on one host. Their first requests, far apart, looked
like one task that reads everything. The plain share fell because announcing everything for everyone had been right by luck.

Three jobs that I had not looked at, now `scenarios/spark-joins.yaml`, then gave 0.98 and 0.81. That is barely over the aim of
0.8: only about half of a split partition's later bytes are predicted, since a run's two ends are never known.

## A second cause, and a wrong guess

A test on three hosts still had a precision of 0.73. I blamed the trust in log lines, found a real flaw in it
([watching-spark.md](watching-spark.md)), and fixed that before the trace came back. The trace showed something else. Spark
cuts a task's blocks into requests by size first, and merges neighbours afterwards. So a quarter of the fetches were for
partitions 14-16 of a map whose task reads 13-16. Each such piece was taken for a new reducer, and replaced the task's other
predictions with wrong ones.

Predicting the cuts would need Spark's rounded sizes and its settings. Instead one host's overlapping ranges are joined, and
the pieces of a range share one transfer and its assignment. The test's precision became 1.00, and its share beyond first
requests went from 0.53-0.74 to 0.85.

## Counting "beyond a task's first requests"

No request names its task, and no single agent sees all of a task's fetches, so the count is made from the history. Taking
off each task's first 48 MiB would need Spark's setting and the small fetches too. Spark asks for more only when a block has
arrived, so a fetch counts as later if it came after one of its task's had ended. Two tasks that read one partition on one host
count as one, which lowers the figure. It means little where tasks fail: a second attempt's first requests count as later.
