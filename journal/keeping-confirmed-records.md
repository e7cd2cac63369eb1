# Keeping confirmed records

## The problem

Tests of 0.4.0 found that priorities, events and orders to forget were kept like a cache. The oldest went in silence when a count or a number of encoded bytes was passed, or when the leader's clock said so.
Those limits did not protect the heap either: 15 MB of events ran 768 MB out of memory. The rule is now that a confirmed record goes only when it is replaced or past its stated keeping, and that a leader with no room refuses before it confirms.

## Room

| Option for a full store of events | |
|---|---|
| Drop the oldest, with a log line | A DAG's next run restores it, but a weekly DAG is unordered for a week, and the sender was told "stored" |
| Refuse at one size on every heap | A size that fits 768 MB is less than the 16 MB that larger controllers held |
| **Refuse by the leader's heap** | Chosen. A DAG's next run only replaces statements, so it always fits |

What a change does must not depend on a replica's heap, or replicas would differ. So the room bounds only what a leader admits, and what each replica builds into its graph.
A leader of 0.4.0 refuses nothing, so one fixed limit remains in the state itself, a quarter above what any newer leader admits.

Bytes of heap for each task, measured on 100,000 with references of eight bytes:

| Task | Statements | One graph, in 0.4.0 | One graph, with lists for sets | Counted, with two graphs |
|---|---|---|---|---|
| Short name, only in its DAG | 430 | 1,310 | 670 | 1,960 |
| Long name, only in its DAG | 600 | 1,340 | 690 | 2,080 |
| Long name, with its own events | 1,690 | 980 | 550 | 3,160 |

## Age

| An event goes when it is eight days old by the leader's clock, and | |
|---|---|
| By the newest event's date | It fails if a sender shares the fast clock, and keeps events for ever once none comes |
| By the steady clock, from the newest date at the start | Built first. A controller that restarted with a fast clock, after it had stored an event dated as far ahead, erased all others |
| By the steady clock alone | Safe, but a controller that is restarted each week would drop nothing, and fill |
| Ten later days have events | Safe against one jump, but a daily DAG replaces its own dates, so a retired one would stay |
| **Either of the last two, and a follower finds the same** | Chosen. The steady clock counts on from the oldest date. The follower's word travels as the events that it offers do, and no format changes |

A lone controller has nobody to ask. If its clock stays ahead and a sender shares it, each further day's events push out one real day's.

## Applying an order to forget

The leader could have sent the starts that it matched, so that replicas decode only those pages. That leaves `*` as slow as before, and fails on a replica that holds other runs than the leader. Cutting the order into pieces would let a failover leave half of it done.
A thread of its own for the log of runs needs no new field, and covers every pattern. A restarted replica still goes through all runs for each order since its last snapshot, and answers about jobs only then.

## Shares of the heap

| What | Share | Of 768 MB |
|---|---|---|
| Stored runs, with their index | A fifth, up to 800 MB | About 850,000 runs |
| Runs that are learnt from | A fifth, or all but 640 MB | About 55,000 runs |
| Events, with two graphs | An eighth, up to 400 MB | About 50,000 tasks |
| The log since the last snapshot | A twelfth, and 64 MB at least | 64 MB |
| What a saved log adds, while it is stored | A fifth | |
| One answer of a source | A sixth, up to 256 MB | About 100,000 applications |
| Orders to forget | 16 MB | About 30,000 |
| Priorities | 20,000 | |

Three controllers with 768 MB shared four cores of a busy machine. They stored 17 nights of 50,000 applications from a file that stayed in `jobs.sources`, took DAGs until they refused one, and were asked for every report. Each row is one run.

| Build | Result |
|---|---|
| A quarter each for runs and events, and a third for learning | The leader ran out of memory at the eighth DAG |
| Smaller graphs, a sixth for events, a fifth for learning, and the log's share | No exit, but 27 elections in 80 s |
| The same, keeping of the file only what the log lacks | 24 elections in 80 s |
| The shares above, and `HeapRoom` | 2 elections in 100 s, and 10 in the 150 s after all three were restarted. All 850,000 runs stayed. `night` took up to 58 s, since it waits for learning |

We first blamed live data, and forgot the log, which keeps its entries in memory. The elections came of garbage: one pass over the runs filled the heap, every thread waited, and the next leader began to read the file.
Learning itself is not paced, so a controller that small and that full can still lose leadership while it learns.

With the default heap and DAGs of 20,000 long-named tasks, the leader took 989 MB after five and 2,061 MB after nine. With `HeapRoom` in the graph's loops too, that was 967 and 1,394 MB, in one run each.
A forecast then still waited 1 to 2 s for the graph after every event, so a large graph is now built on a thread of its own.

## The other limits

The rest of the controller's limits drop nothing that it has confirmed. Transfers and reducers are refused when there is no room, and a silent agent's 120 s go by the steady clock. Shuffles' accounts, timings and faults are measurements, which a failover loses too.
Runs go by whole nights, and only when newer ones push them out. But their room now goes by the leader's heap, so give every controller the same.
