# Simulating the protocols

**Problem.** A real run meets a few hundred faults an hour, and cannot be repeated. Bugs that need three things to
coincide need hundreds of thousands.

**Choice.** Run the production logic, Raft library included, on one seeded clock. A stub log would have been less work, and
would have missed the first finding. Each thread of a process is a queue with random delays, so pauses and stalls fall
between any two tasks; races inside a task are beyond it. Each seed leaves out about 40% of the kinds of fault, so that
the rest meet more often. Snapshots come every 12 entries instead of every 50,000. A seed takes about 130,000 steps.

## What it found in the product

| Finding | How often | Fix |
|---|---|---|
| MicroRaft takes a snapshot of its own at each multiple of a count, and then keeps a tenth of that count. If the log had just been trimmed further, its ring grew back over emptied slots, and the leader threw on sending to a lagging follower. In production that count comes every 500,000 entries | Within the first 600 seeds | Mark the snapshot just before it would |
| An announcement that waited behind a report in flight was timed only from its own report. Two slow answers in a row could keep guidance for 320 ms | 1 of 600, at 201 ms, and only by `foreflow check` | Time it from the announcement |
| A repeat of a session's first message reopened the ended session. TCP never does that, but the protocol claims to stand it | 3 of 3,000 | Session ids ascend |
| Two of five machines were replaced while the old ones ran on, and a term was led twice | 1 of 10,000 | [Provisional answers](vote-floor.md) |
| `replica replace` could report "caught up" too early, when the old machine was still leading | Followed from the third mistake below | Take the goal after the newcomer has joined |

The first was only a line in the log, because MicroRaft catches what its handlers throw. So any logged error now fails
the run. The second slipped past my own check, which timed reports as the agent did; the checker was written from the
promise. That is the case for having both.

The checker had one false alarm, in 35 of 600 seeds: it did not take an overloaded leader's refusal for an answer.

## Where the simulation was wrong

1. It cleared "disk full" between a write's failure and the replica's hearing of it, and took the exit for a crash.
2. It wiped one of five replicas before two others had ever joined. Three of five were then empty, and the cluster
   rightly waited for an operator. Replicas that have never caught up now count as lost disks.
3. In 1 of 10,000 seeds, replicas disagreed on an entry. A leader was replaced and went on committing with one follower for
   60 ms more. The simulation had noted the log's end *before* that, took the newcomer for caught up, and replaced the
   follower too: it had destroyed both copies of two entries. The mark is now taken when the newcomer has joined.

## Breaking the fence takes two changes

With leases confirmed by a quorum, a deposed leader should have nothing to offer, which makes comparing epochs a second
line of defence. So the test removes both.
