# Sessions and leases

## The problem

Three promises meet in one protocol. A deposed leader must install nothing, receivers must fall back within 200 ms, and
an acknowledged transfer must outlive its leader. All three must hold for 10,000 receivers that keep no state on disk.
Placement must also be back within a second of a leader's loss.

Most of the choices below were reasoned out before any code was written, and then put to the protocol simulation. Where
there was a measurement, it is given.

## One way to recover

The first sketch repaired each fault in its own way: resend after a lost message, resynchronise after a lapse, reconcile
after a restart. Every pair of faults was another case. In the design that was built, whatever goes wrong ends the
session, and a new session always starts from nothing. The code for a failover is then the code for every start.

It has a price. A lapse of one agent replays all that agent's live transfers, so a leader that is slow enough to cause
lapses gets more work. On a starved machine, with 2,400 agents, replay took up to 64% of the planning thread, and a run of 20
storms saw 109,150 lapses. Replay then yielded to everything else and a joining agent announced nothing, so that run
recovered after each storm. Another, starved and with 10,000,000 live transfers, twice failed to settle within a minute. The
answers were a faster leader ([storm.md](storm.md)) and a backoff between failing sessions, not a second way to recover.

## Finding the leader

| Option | Cost at a failover with 10,000 agents |
|---|---|
| Connect to one replica, and follow its hint | 10,000 TLS handshakes on a cold JVM, at the worst moment |
| Stay connected to all, and poll every 50 ms while there is no lease | 600,000 messages a second during the election |
| **Stay connected to all, and let the new leader speak first** | One message each. A probe a second on idle connections |

## What a nonce costs

A quorum for each nonce would be 48,000 quorums a second at 2,400 agents. Instead rounds are numbered. A shard notes which
round will be the first to start after a nonce arrived, and answers when that round is confirmed. That is 100 quorums a
second for any number of agents, and adds up to 10 ms to a renewal.

Assignments wait for no round. They echo the last confirmed nonce, and so are good for as long as the lease that it gave.

Renewals still cost a read and a write for each agent every 50 ms: about half a core on the leader at 2,400 agents, nearly
all of it in the kernel. Relaying them through followers or racks was not built, and [fewer-packets.md](fewer-packets.md) shows where
that hurts, and what was done in its place.

The lease is 160 ms. Agents check it before each steered chunk, so the other 40 ms are needed only for switches' timers.

## Joins go through the log

A new session needs the agent's book as it stands after every report of the old sessions, some of which may still be
committing. Tracking those was the obvious way. Sending the join itself through the log is simpler: once it is committed,
so is everything before it. It also proves that the disk works before a lease is granted, so a leader with a stuck disk
cannot make agents flap.

Incarnations are random and have no order, so a late join from a dead process could cancel its successor's transfers. A
join therefore echoes an epoch that the leader gave to that session, and the leader takes only a higher one than the last.

## One report in flight

A window of reports would need numbered acknowledgements and a rewind after a refusal. With one in flight, an answer needs
no number, a refusal needs no rewind, and a slow leader gets fewer, larger reports. An announcement can wait for one extra
commit. In a storm spread over a second, each agent announces 12 times, so few do.

## What the tests found

- An announcement that queued behind a report in flight was timed only from its own report. A slow leader could steer for
  320 ms. The simulation and the history checker found it together, and it is now timed from when it was made.
- A repeated first message could reopen a session that had ended, in 3 of 3,000 seeds. Session numbers now ascend.
- Protobuf's `parseDelimitedFrom` takes a message that is cut off between two fields for a whole one. A test that
  truncates a snapshot at every byte found it.
