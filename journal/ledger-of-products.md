# A ledger of map outputs and reducers

## The problem

[The feed](one-feed.md) told of each reducer once, and then each of its 7,000 holders answered with a report. That was reckoned at most of six cores on the leader of 10,000 hosts, where no storm settled.
An acknowledgement took a second round trip, and every join carried a bit for each live transfer.

## The design

A block keeps its name, (host, incarnation, sequence), and now gets it when its output is written. So replays, endings, paths and the roll call stay as they were. The choices below were reasoned, and only the right column was built.

| Question | What lost, and why | Chosen |
|---|---|---|
| Whose record is a reducer? | Its own host's. That agent's restart would cancel thousands of other hosts' acknowledged transfers, and no agent sees a reducer end | Nobody's. The leader logs it |
| A second attempt | The newest wins, which takes a transfer from under a running fetch. Or the first wins, but the leader that says who is first has not committed it | Both are kept |
| When is a reducer dropped? | By an item in the feed, which races with a holder's next output | After a count of entries that holders know too, unless its shuffle has blocks |
| News that a dead leader never committed | Holders log the reducer again: 7,000 copies, and as many items of news | They state the destination, as they do whenever the product is wrong |
| How does an agent see that reducers were lost? | A digest of its transfers in `Resume`, which costs the leader the product at every failover. Or a count, which a log that has grown again hides | Entries have positions, from a random start in each term |
| When are blocks announced? | At the first reducer, which would bring a whole shuffle's at one instant | As they are written, up to a host's share of half the ledger |

[The roll call](roll-call.md) had turned positions down, since old replicas would drop them. They are needed now that an acknowledgement can rest on an entry that the agent never sent. They also let any agent show a loss, and let `Resume` leave out its bits when there is none.

## What notices a missing safeguard

Twelve parts were removed from the code in turn. `ProductTest` noticed nine at first. Two of the others it missed by the luck of the random positions, so that story now runs 16 times. The third, holding a destination back until its block has been offered, got a story of its own.
The protocol simulation and `foreflow check` both notice reducers that are not logged, and reducers that are acknowledged before their commit.

## Makespans

Simulated seconds, as means. Both right columns differ from the first by this change alone.

| Night | Seeds | Before | Completions wait 1 s | **250 ms** |
|---|---|---|---|---|
| `sim-240` | 3 | 445 | 444 | 445 |
| `sim-240-degraded` | 3 | 308 | 308 | 310 |
| `fast-25g` | 3 | 162 | 161 | 161 |
| `fast-100g` | 10 | 51.5 | 51.5 | 51.6 |
| `fast-40g-weak` | 3 | 53.9 | 52.8 | 54.1 |
| `early-reducers` | 3 | 234 | 234 | 235 |
| `shifting-load` | 3 | 201 | 200 | 199 |
| `lab-night` | 10 | 87.7 | 87.8 | 87.9 |
| `lab-degraded` | 10 | 72.2 | **74.0** | 72.1 |
| `lab-faults` | 10 | 94.1 | 93.7 | 94.6 |
| `small-rule-table` | 30 | 238 | 240 | 240 |
| `waves-c` | 12 | 381 | Not run | 386 |

Completions used to leave with each announcement, so they were fresher than their stated second. I had not expected that to matter. The last two rows differ by 1.9 and 5.0 s, with standard errors of 2.3 and 2.6. So `waves-c` may really be 1% longer, for no known cause.

## What still grows with the blocks

Messages no longer do. But each block has a size and an ending, so the ledger and the planner still touch it two or three times. I had guessed 50 ns for each. These are nanoseconds for a block, from
[`Scale.java`](../experiments/ledger-of-products/README.md), in one run each on an overloaded machine. The first figure is for 16 million blocks in outputs of 256, and the second for 50 million in outputs of 13.

| | At first | Now | Why |
|---|---|---|---|
| Ledger, an output | 72, 173 | 64, 137 | |
| Ledger, an ending | 359, 777 | 236, 385 | Pages are searched by a flat array, and shuffles counted by runs |
| Planner, an output | 56, 93 | 48, 81 | |
| Planner, its reducer | 94, 88 | 86, 83 | Reading ahead gained nothing here, and was taken out |
| Planner, an ending | 448, 633 | 229, 313 | A report's rows are read in one tight loop first, so that their cache misses overlap. A table lost a dimension that nothing read |
| A snapshot, in MB | 137, 370 | 82, 240 | A hole's zeros had widened every packed column |

Fifty million blocks take 0.65 GB in the ledger and as much in the planner. A new planner takes them in 6 s of spare time, while agents place them by the plan.

A storm amid a night of 10,000 hosts brings 1.5 million blocks a second. That is over half of the planning thread, which also has the demand and the rounds.

| Option | Verdict |
|---|---|
| Keep only sums by partition and by rack | The true end of the product, and less code. But link estimates need each port's completed bytes and its few transfers exactly, and took [several tries](derived-assignments.md#the-path) to settle. Not built |
| Treat blocks as spare-time work | A lasting flood would still fill the queue |
| **Follow a sample of pages beyond 250,000 blocks a second** | Chosen. At one in six, a block costs 133 ns and not 361, and the planner keeps 41 MB and not 253 |

Forced to one in six throughout, `sim-240-degraded` took 309 s against 310, `small-rule-table` 235 against 237, and **`fast-40g-weak` 59.7 against 54.1** (three seeds), since a skipped transfer gets no second choice of path.
The other outcome of a flood is that every lease ends.

## The leader at 10,000 hosts

`Bare.java` sends a leader that load, with TLS and a storm that never stops. The machine was overloaded two to five times, and the leader fell behind and refused reports in every run. So only the shares mean anything.
The run that got the most processor time, before sampling, took 8.6 cores: 3.9 in the shards, 3.5 in the collector, 0.8 in planning and 0.14 in the ledger.

- **Garbage is the largest cost**: about 2 GB a second, and ZGC in Java 17 marks the whole heap for each gigabyte or two of it. Java's TLS made 42% of it, at about 3 kB for a record, and most records hold only a nonce. Parsing made a quarter.
- Parsing now copies a message and makes no views of its buffer, and collections aim higher once much is live. The machine was too busy to show what either gains.
- BoringSSL in the shards showed no gain in their time, which is cache misses in each connection's objects either way. It should save that garbage. It is a native library on the path of every certificate, so it stays a patch.

The floor, reckoned, is under two cores: a million stamps a second at 250 ns, 75,000 socket calls at 5 µs, 120,000 TLS records with something in them at 3 µs, and 0.6 cores of blocks.
The next step is to send nonces beside TLS under the session's key, as stamps come back. That would remove four records in five on a night, and over half in a storm.
