# Taking the scheduler's DAG, and an operator's priority

## The problem

The order knew nothing on a first night, and after one night it took any job that had just ended for a predecessor. Each true edge had to be an `after` in every controller's file.
When a deadline was at risk, the only remedy was to edit those files too.

## What senders really send

We read OpenLineage's specification, its Java and Python clients and Spark's listener at 1.56, and Airflow's provider. The tests run the Java client 1.55.0.
Neither Airflow nor the listener could be installed, so the tests add their facets as their sources write them.

| Finding | So |
|---|---|
| A DAG's `START` has every task's `downstream_task_ids`, and `emits_ol_events`. Older providers have only `taskTree` | One event gives the chain. Empty tasks count as no time. With an older provider the edges come with each task's own event |
| A task's own event has its `downstream_task_ids` too, with the DAG as `parent` | We take a list, or one that Python has printed |
| A DAG that assets trigger has `jobDependencies.upstream` | Edges between DAGs need no datasets |
| The listener puts `applicationId` only on starts, and sends `COMPLETE` at every application's end, failed or not | It cannot replace `jobs.sources`. It only ties an application to its task |
| Both clients refuse a redirect to another host | A follower cannot point to the leader |
| `composite` goes on after a failure, and the Python client retries a 503 | Senders name every controller, and a follower answers 202 |
| Both can gzip, and both take a client certificate and an `api_key` | The operator's certificate works as it is |

## Choices

- **Statements, not events.** An event becomes a few statements, each about one task, of which the latest holds. So order and repeats need no code of their own.
- **A follower holds what it is sent**, and stores it if it is elected. Forwarding would need controllers to write as operators, and would lose what comes during an election.
- **No datasets.** A job that starts by the clock reads a table whether or not its writer has ended, and the forecast would have it wait.
- **No new format.** The statements are a new field of entries and snapshots, which 0.3.1 skips. We took three controllers back to 0.3.1 one at a time, and up again. The runs were whole throughout, and the tasks came back from the log.
  A snapshot that 0.3.1 takes drops them until each DAG's next run. They are not in `runs.txt`, since 0.3.1 refuses a field there that it does not know.
- **No forecast from guessed lengths.** The order needs only to rank chains, but a time of day would be believed.
- A priority is one more kind of statement.

## What the DAG gains on a first night

Simulated warehouse nights of `experiments/foresight`, a single run each, with [this patch](../experiments/declared-chains). Nothing was tuned. Figures are makespans in seconds.

| Night | No history | No history, with the DAG | Three earlier nights, no DAG |
|---|---|---|---|
| 612 | 1,166 | 1,001 | 1,008 |
| 613 | 1,069 | 1,043 | 1,048 |
| 614 | 1,004 | 827 | 849 |
| 615 | 1,229 | 1,152 | 1,184 |
| 616 | 1,369 | 1,275 | 1,265 |

The DAG alone gains 9.6% as a geometric mean, as much as three nights of history. These nights have one shuffle a job and no task outside the cluster, which suits the guess that tasks are equally long. It was not measured on a real night.

## A raised job

A third of the way into a fourth night, we raised the job whose forecast gain was the largest. That choice favours the forecast's errors.

| Night | Forecast end, as it is and raised | Real end, as it is and raised | Gain, forecast and real | The night's change |
|---|---|---|---|---|
| 612 | 839, 462 | 547, 532 | 377, 15 | +11 |
| 613 | 457, 404 | 431, 419 | 53, 13 | +5 |
| 614 | 433, 360 | 452, 370 | 73, 82 | +17 |
| 615 | 560, 499 | 548, 544 | 61, 3 | -9 |
| 616 | 587, 576 | 579, 579 | 11, 0 | 0 |

The raised forecast was the nearer one on four nights, but early on all five. At first every draw had the gain, so the command itself ended the deadline's warning.
Now only the expected ends move, and the command says "at best". We did not model what the other jobs lose.

## Times

Three controllers with TLS and their client shared four cores of a busy machine, and a stand-in served the logs.

| Input | Time |
|---|---|
| A DAG of 100, 1,000 and 20,000 tasks (6 MB), until it is stored | 0.2 to 0.5 s, 0.4 to 0.6 s, and 2.2 to 3.2 s |
| Tasks' events from 16 senders | 27 to 38 a second. `/health` gave 35 to 60, so the handshakes set the pace |
| `estimate` through WebHDFS, of one log and of 1,000 (2 GB) | 2 s and 20 s |
| The same, passing over 100,000 logs from before `--from` | 11 s |

## Open

Senders need the operator's key, which may do much else. A certificate that may only send events would be safer.
