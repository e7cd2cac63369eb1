# Which Raft library

**Problem.** A storm must be acknowledged within 50 ms at the 99th percentile when it comes at once, and within 25 ms when
spread over a second. The commit may take about half of that. A storm encodes to about 3 MB.

## Ratis, first

It is the best kept of the Java libraries, so it was timed before anything was built on it (two runs, median / p99 in ms):
12 entries at once took 19 / 33 and 34 / 52, and 1,000 over a second 6.0 / 27 and 5.7 / 16. That is the whole budget and
not half. Its first ten storms took over 100 ms at the median, and up to 730.

## MicroRaft, kept

Head-to-head figures are in [docs/performance/replication.md](earlier-figures/0.3/replication.md). An earlier comparison on a
quieter machine was closer: 12 at once took 15 / 29 and 15 / 26 against Ratis's 20 / 34, and the spread storm 1.2 / 2.7 and
1.6 / 6.0 against 5.8 / 11. So Ratis is within reach when warm and undisturbed. It falls apart when cold or short of CPU,
which is when storms and failovers come.

Speed was not the only reason. MicroRaft has no threads, sockets or files of its own. So replicas use Foreflow's own TLS
and role checks, the stored format is ours, the vote floor is a filter on messages, and **the production Raft runs inside
the deterministic simulation**. SOFAJRaft was not built: it brings its own RPC, an old Netty and RocksDB, and could not
have been simulated.

## What it cost

More than I expected. MicroRaft keeps elections, log matching and the commit rule. The rest is bent, in `raft/Raft.java` and
`raft/Snapshots.java`, through classes that are public but not its API. The version is pinned, and the long simulation is
the test for an upgrade.

| MicroRaft 0.9 | Here |
|---|---|
| Syncs on its one thread | Writes return at once, and votes and acknowledgements wait for the sync. The leader's sync runs beside its followers' |
| Timeouts in whole seconds, and no heartbeat while an append is outstanding | Pings on connections of their own. Its clock stands still, and leaps when they fall silent |
| Snapshots on its thread, held in memory, by count | To it a snapshot is a position. The file is written in the background and fetched in pieces |
| Never lowers a follower's match index, and steps back one entry a round trip | Refusals say where to retry |
| Ignores the term in a refused pre-vote, and has no reply to a snapshot older than its commit index | Both are handled outside |
| Bounds an append by entries | Cut to 4 MiB when encoded |

Had I known the length of this list, I would have weighed writing the core myself: it would be about as long as the
binding. What the library still buys is an election and a commit rule that others have tested.

## Left on the table

A storm at one instant takes 13 to 19 ms where the disk alone takes 8, and its p99 of 19 to 35 ms is often over the 25 that
I aimed for. MicroRaft has one append outstanding for each follower, so a follower does not store one part while it
receives the next. Pipelining would mean replacing its flow control too, and was not tried.

## Smaller choices

- **Files are filled in advance and reused**, so that a sync does not wait for the file system's journal. A random salt in
  each file's checksums tells new records from old.
- **Silence is counted in ticks**, not in time. A replica that wakes from a pause then blames nobody.
- **A closed connection from the leader starts an election at once.** That is the gap between a kill (109 ms) and a pause
  (352 ms). Pre-votes make a false alarm harmless.
- **A failed election is retried after a quarter of the timeout**, plus up to 100 ms. With half, the simulation's slowest
  return of placement was 865 ms in 1,500 seeds, too near the second that is promised; then it was 700 ms in 3,000.
