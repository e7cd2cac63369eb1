# One test for every passing fault

`PassingFaultsIT` runs the archive on three hosts that are user namespaces, so it needs no root. Each has a controller, an agent and Spark's hooked shuffle service, restarted as the shipped units say.
A fault strikes two hosts, the leader's among them, for 15 s, or for 30 s at a first start. Within a minute of its end every node must be healthy, every host have a lease, and its fetches be managed.

| Faults | Played | Slowest recovery |
|---|---|---|
| A full, read-only, missing or hung directory: settings, either node's state, the hook's and the shuffle's, while running and while starting | 40 | 24 s |
| No names, no address, and clocks 400 days ahead or behind | 8 | 12 s |
| Each of those eight kinds at the very first start | 8 | 21 s |
| A late mount | 7 | 15 s |

Each was played once, by the test's script, on an overloaded machine. They found no bug. Release 0.3.0 fails the first of the three faults that CI plays, a controller that starts on a read-only disk.

A directory is struck by a mount over it, so files that are already open go on working, except on a full disk. A hung one is a FUSE mount that nobody serves, whose calls fail when it ends.
The test leaves out systemd's watchdog, relays and switches' reporters.

## Suspicions about the controller

| Suspicion | Result |
|---|---|
| Drafts count towards `quota` | [A bug](bugs/drafts-fill-the-quota.md) |
| The bound on logged reducers | [A bug](bugs/lone-reducers-fill-the-heap.md) |
| The feed's old news, and its old `gone` | [Two bugs](bugs/feed-replays-old-news.md) |
| A repeated offer of a snapshot | [A bug](bugs/snapshot-pieces-sent-twice.md) |
| `Applier` counts a queued entry as applied | By reading, harmless. Snapshots, a new term, a join and the writers of the roster and of runs first enter what is queued. The queue is bounded, and the watchdog sees its thread stall. Only the status's counts can lag |
