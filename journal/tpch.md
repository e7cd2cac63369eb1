# Does Foreflow slow a short query?

Five short TPC-H queries were 6-17% slower than under `stock`, in three runs with `stock` always last.

## The method was unfair in two ways

- Executors and the driver go on warming up. In ten rounds of one policy, sixteen queries went from 12.4 s to 9.1 s. So
  `demo --repeat` rotates the order.
- Each policy's switches, disks and agents are new JVMs. Query 2 took 1.53 s as `foreflow`'s first job, 1.15 s as `stock`'s,
  and 0.76 and 0.75 s later in the same runs. An agent does not restart for each query, so the scenarios now begin with a
  warm-up query. The cost is real for the first query after a restart, and it stays in the report.

A query's time varies by a tenth from run to run, so even 18 samples leave an interval of about 10% either way.

## Repetition found a failed fetch

In 3 of 12 runs, query 19 took 16 s instead of 0.5, with a failed fetch. I suspected an exception in the agent, then the new
lookups' limit of 5 s, and read much code for nothing. Ten rounds of the short queries did not show it, because it needs
query 18. The shuffle service's log had the cause:

1. Query 18's tasks end with fetches unread, and the query ends with dozens of those still held.
2. Spark deletes the shuffle. The next request finds no file, and the server closes the connection.
3. The dead task retries three times, 5 s apart. Query 19's fetch shares the connection, retries in step, and fails with it.

`stock` can do the same in principle, but did not in 6 runs.

| Option | Verdict |
|---|---|
| Drop the request | A live task would wait for ever |
| Forge a refusal | It must go between two of the server's frames, and the agent's accounts expect the server to answer |
| Ask for a chunk out of order | The lab's disks would take the connection for an unknown protocol and stop slowing it |
| Ask under an unknown stream id (chosen) | The server refuses by itself, and Spark does not retry a refusal. Eight bytes change each way |

In seven runs afterwards no fetch failed. The deletion came in mid-queue once: four connections survived, and on a fifth a
request reached the server before the watcher had seen the deletion. So a retry for a deleted output is now renamed too. That
race can still close a connection once, which costs its other fetches one retry of 5 s.

## What is left

With the fair method, queries 8, 14 and 20 were still 9-15% slower, by 0.05 to 0.15 s, on the quiet machine. On another
machine they were level. 28% of what these queries read ahead was never fetched, so a reducer that takes most of each file
now starts no read-ahead. That took the unused share to 1% and did not close [the gap](../docs/performance/spark.md#tpc-h), so it
was a wrong guess at the cause. The next test is `local` beside them, which has the agent but no controller or read-ahead, and a
longer warm-up: the gap was widest in each run's first queries.
