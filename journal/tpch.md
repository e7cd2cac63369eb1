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

## Unused read-ahead was not the cause

With the fair method, queries 8, 14 and 20 were still 9-15% slower, by 0.05 to 0.15 s, on the quiet machine. On another
machine they were level. 28% of what these queries read ahead was never fetched, so a reducer that takes most of each file
now starts no read-ahead. That took the unused share to 1% and did not close [the gap](earlier-figures/spark.md#tpc-h), so it
was a wrong guess at the cause.

## One warm-up query does not warm an agent

Query times were too noisy to compare variants by, so I split them with Spark's event log. A run's fetch wait repeats to a few
percent, and gave [an answer](earlier-figures/spark.md#where-the-short-queries-lose) in five runs. `foreflow` waits 60% longer than `stock` in
the first query, 39% in the next four, and 4% from then on. A pass is only 120 remote blocks over eight agents, so I take their code to
be still loading and interpreted; I did not profile it. Their compilers use 3.3 s of CPU in a 12 s run, and the forwarders' 0.9 s.

| Guess | Test | Result |
|---|---|---|
| The tunnel's delayed acknowledgements and merged writes | Read the lab | `stock`'s forwarder has the same tunnel |
| The plan's brakes or paths | The agents' counts | No large fetch, so neither applies |
| The gate's holds, or deferred lookups | Warm fetch wait, against `pass-through` | 23 ms more in four queries, all causes together |
| Read-ahead's trial reads | Turned it off, two runs | The first query waits as long: 1.59 s against 1.56 |
| Slower tasks | Their CPU time | Within 3%, and 5% more in the longer runs |
| Only the lab's extra processes | `pass-through`, with controllers and watchers running | No extra fetch wait, cold or warm. Executors do wait half as long again for cores |
| Cold agents | Pass by pass | The extra wait is nearly gone in passes 2 to 4. `local` has a quarter to a half of it |

The CPU time is not all the lab's doing. Watching logs and indexes takes 3.3 s of the agents' 14.4 s, because every line of an
executor's log wakes the watcher and reopens the file. On a real cluster that is 0.03 of a core on each busy host.

The product is unchanged. An agent could rehearse a fetch before it serves, which would help only the first seconds after a restart.
Dropping the first pass from the scenario would improve the figure and nothing else. The aim stays recorded as missed, since no
measurement yet shows each query within 5%.
