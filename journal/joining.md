# Hosts that join by themselves

## The problem

A trial install took about 15 steps. Each node needed five files, of which three differed by host, and a new host meant a new topology on every machine. A controller
took 3.3 GB to serve two agents. And a node whose files had all gone back [forgot a shut-out](bugs/read-only-folder-forgets-shut-out.md).

In each table below, only the row in bold was built. The others were reasoned.

## What a token is

| Option | Verdict |
|---|---|
| A shared string, from which everyone derives the authority | Any host could then be a controller |
| A short string with an expiry, a MAC and the authority's fingerprint | It can be pasted. But it needs a port that talks to strangers, a pinning trust manager and a format of our own, and Helm cannot compute it |
| **A certificate for `CN=token`, with its key and the authority** | TLS checks both ends and the expiry, and the secret never travels. The site's own certificates are the same code, and Helm can make one. It is a file, and not a line |

The price is that controllers hold the authority's key. A topology file still keeps it off the cluster.

Three holes were found by thinking through a stolen or copied host, and each has a test.

- A host that is shut out still has its token, and would join under another name. So a shut-out voids all earlier tokens.
- The site's authority may sign any common name, `operator0` included. A node's name counts only if the cluster's own authority signed it.
- A machine made from an image of a joined host would speak as that host. The first version had this fault. The key is now filed under the host's name.

## How the roster travels

| Option | Verdict |
|---|---|
| In the feed | No new connection. But every snapshot of the feed would carry it, 870 kB at 10,000 hosts, in the middle of a failover. And newcomers and commands have no session |
| The status port | A handshake for each question, and agents know only the controllers' other port |
| From any replica | It spreads the load, but the leader must then be told who is alive |
| **Ask the leader, on a second connection to the usual port** | One question joins, renews, shows life and fetches changes. Old settings files need no new address. The period grows with the cluster, so news takes 2 s in a small one and 32 s at 10,000 hosts |

Late news costs little, since a host that another does not know only gets default routing. Controllers hear of a shut-out at once.

[An earlier entry](fleet.md) rejected a roster because arrays are indexed by host. Numbers still have no gaps and never change rack, so running nodes see only the changes that a file could already make,
and a new name for a retired number. Without that reuse, a cloud that replaces 700 hosts a day would use up the numbers in three months.

## The heap

A smaller `-Xms` would slow a large cluster's first storm, and a setting for the size would be wrong as soon as hosts join by themselves. So the controller touches its heap ahead of need, by its count of hosts.
With three agents it takes 603 to 644 MB, and with 103 it takes 663 to 760 (four runs, three controllers each). At 2,400 hosts the heap is as before.

## The threads

The count of I/O shards was at first fixed at a start, so a cluster that grew to thousands of hosts kept one. None of these was raced.

| Option | Verdict |
|---|---|
| Always run twelve | A cluster of three would wake them all at every beat |
| Run twelve, and skip the beats of empty ones | An empty shard falls up to 64 beats behind the feed, and its first agents would get old news |
| Move connections to even the load | That ends their sessions |
| **Add a shard for every 200 hosts, and give each new socket to the emptiest** | Nobody's session ends, and a cluster that starts large gets the same shards as before |

## Results

All are from a machine of 32 cores that other work kept at a load of 30 to 140.

`ChurnIT` plays 110 hosts in one process, with the real code for joining and sessions, and synthetic transfers and reducers. A hundred join and 33 vanish. In three runs, no other host had a lapse or a second session.

[The same with real agents](../experiments/joining/README.md), and no jobs:

| Run | Lapses during the changes | In half as long at rest | Second sessions | From an agent's start to its lease, median |
|---|---|---|---|---|
| 1 | 1,711 | Not counted | 0 | 3.4 s |
| 2 | 1,226, nearly all within 9 s | 0 | 0 | 2.8 s |
| 3 | 3,372 | 423 | 64, as the leader handed over | 3.6 s |
| 4 | 17, at most 4 in a second | 0 | 0 | 3.6 s |

The growing heap was the first suspect. But in the fourth run, which logged it, the collector never stalled and paused for 18 ms at most. That run differed in giving each controller a session of its own,
and so a share of the processor apart from 70 agents. So starvation is the likely cause. **Three later runs had no lapse and no second session**: one on an idle machine at 9bbfe0c1, and two with later code, at loads of about 20 and of 45 to 140.
A new agent had its lease in a median of 1.8 to 2.0 s, and no controller took over 760 MB.

Joins one after another, with three replicas and fsync, took 30 s for 2,400 hosts and 169 s for 10,000 (one run), and the one agent that watched kept its lease. Each costs a few passes over the roster.

## What failed

- The planner threw on a cluster of no hosts, and was replaced 70 times a second until one joined. Fourteen tests passed over that. The first run of the install page showed it, in a log.
- Hosts that get their first relays, as at the 200th host, still move to them, which costs each a session. Keeping them straight would undo an earlier mend.
- **The code grew by about 2,470 lines**, where the aim was to remove more certificate code than was added. The guess was that the log would replace nodes' own records. But a node with no controllers has no log,
  and release 0.2.0 promises it those records, so all of that code is still needed.
