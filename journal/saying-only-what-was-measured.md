# Saying only what was measured

## The problem

At 32c34be `explain` and the live page sampled the planner once a second and told its state as history. The planner's
"holdup" was the resource with the most *predicted* work, and its order was a ranking of *demand*, which comes from index
files alone. Neither needs a single fetch. So a job that bypassed the agents was "held up by a disk for 16 s" and "served
ahead of every other shuffle", a job that waited for task slots "waited for" an idle disk, and an unmeasured disk showed the
planner's first guess of 156 MB/s as its rate. No wording could mend that: the controller had no measurement of any fetch.

## What to measure

| Option | Why not, or why |
|---|---|
| Add up each fetch's duration | A Spark task asks for a hundred blocks at once, so the sum is about fifty times its wait |
| Wall-clock time with any fetch open, for each shuffle and disk | True, but it compares with nothing that Spark shows |
| Measure on the reducer's host | On ordinary sockets, Spark's outgoing fetches do not pass its own host's agent |
| **Time for each reducer on each host, while it has any fetch open** | Adds up over hosts, and is close to Spark's own fetch wait |

Each reducer's time goes to one of three states: held, reading or sending. The first design marked only the fetch that was
streaming as blocked by its client. But an executor's tasks share a connection, so the tasks queued behind a slow reader
would have been booked to the disk. The brake is therefore a state of the connection.

An encrypted connection shows no requests. A quiet time cannot mark the end of an answer, because a slow disk is quiet too.
What does hold is that a server speaks only when asked: any stretch that ends in the server's bytes was a wait.

`ExplainIT` runs real Spark on two hosts, with a shuffle of 186 MB of which 93 MB is fetched. The slow disk is a relay in front
of one shuffle service, at 4 MB/s in the first run and 2 MB/s in the second. Seconds, on a busy machine:

| Application | Spark's fetch wait | Agents' sum | `explain` says |
|---|---|---|---|
| Bypasses the agents | 0.24, 0.17 | None | Not managed, and names no disk |
| `observe` | 0.07, 0.12 | 0.3, 0.7 | Only observed |
| Encrypted, slow disk | 10.8, 19.2 | 7.9, 13.6 | Not managed. Two tasks wait on one connection, which is counted once |
| `active`, slow disk | 8.8, 17.4 | 8.1, 17.9 | Names the slow disk |

The first wording called the sum an upper bound on Spark's figure. The last row's first run shows that it is not: Spark also
waits while it connects, authenticates and opens a stream. A third run, at a load average over 100, showed 0.1 s held in
`observe`. That was the agent's own delay in passing requests on, so it stays in the figure.

## How it reaches the leader

Polling was out, since the leader does not know the agents' status ports, and it would be 2,400 TLS handshakes a second.
Reports ride on the session, once a second, and only when something has changed.

Increments would let the leader keep one sum for each shuffle. But soft state has no acknowledgement, so a lapse would lose
some, and a new leader would start from nothing: that is how a shuffle's total shrank from 802 to 431 MB after a failover.
Reports are totals, the leader keeps each host's latest, and a repeat does no harm. The price is memory, so beyond 500,000
host-and-shuffle pairs the oldest shuffles keep only their sums. After a failover an agent tells 64 shuffles a second.

## The pages

The sentences are made once, in the leader, so that `explain` and the page cannot disagree. The old page skipped its whole
redraw while any text was selected, which is how it showed a dead leader as live. The new one patches the nodes that differ,
and its age is drawn by a timer of its own.

The report's timeline gave 900 jobs 240 pixels, so most were never drawn. A bar in each row of a sorted table cannot lose a
job, and needs no tooltip. Its heat maps shaded by the nominal rate, so a link at a quarter of its speed, full all night, was
the palest row. They now shade by the capacity that the scenario's events left.

## What went wrong on the way

- A file named `report.proto` generates the Java class `Report`, which hid another module's message of that name. It compiled,
  and broke every agent at run time.
- The agent probes the shuffle service by connecting to it. Two tests' stand-in servers accepted one connection, took the
  probe for the fetch, and hung. They now skip connections that send nothing. A probe alone also misses a frozen service,
  whose kernel still accepts, so the agent also watches for waits that grow while bytes do not.
- `hold_max_seconds` was a lifetime maximum, updated when a hold ended. Through a stall of 6 s it read 0, then 6 for good.
  It now reads 5.6 during that stall, 6.2 after it, and then 0.
- The report first named the links that were busiest in the night's last quarter. On `sim-240-degraded` under `local` the weak
  uplinks are full for most of the night and only 54% used in its tail, so it missed them. It now ranks by time spent full.
- The first warning of slow disks named three healthy ones, whose rates rested on a few small reads. It now needs a busy disk.
- With 2,400 hosts in each of 50 running shuffles, a refresh of the page took 2 to 4 s of processor, because each story summed
  its neighbours again. Summing each shuffle at most once a second made that 0.25 s. At its limit the book takes 150 MB.
