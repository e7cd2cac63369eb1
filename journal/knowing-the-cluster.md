# A directory knows its cluster

## The problem

A replica that was restarted with only itself in `peers` elected itself at once, beside the real leader. It acknowledged
1,040 transfers that were then lost. Each such start also raised its term, so its log could later win an election against
the majority's. The vote floor did not help: it asks every peer, and there were none to ask.

## What is stored

The ballot now carries the replica's number, the count of replicas and a random name for the cluster. The ballot was the
cheapest place. Every log file repeats it, it is synced before the replica acts, and an earlier release skips the field.

| Option | Verdict |
|---|---|
| Store the peers' addresses | No. They change for good reasons, and each replica may have its own spelling of them |
| A `format` command, as Kafka has | No. It is one more step for operators, and does nothing for directories that exist |
| Membership as log entries | No. It is the full answer for changing members while running, which nobody needs here, and a lone replica would simply append its own |
| The first leader names the cluster | No. Two leaders in a row can choose two names before either is committed, and a false refusal stops a sound cluster |
| **Replica 0 names it, once every peer has answered that it knows no name** | Kept. The vote floor's round already gives that guarantee, restarts included |

Going from three to five stays allowed, since the manual promised it. It is safe because every quorum of five includes one
of the three, and that one stores five only after all four peers have answered it as five. Five to seven is refused: through
vouchers, a rolling change could leave three of the old five and four of the new seven each with a quorum.

## What cannot be known

A directory of commit 32c34be has no record. A ballot for another replica, or for nobody, proves that it had peers. But a
replica 0 that has always led voted only for itself, exactly as a lone one does. Refusing all such directories would have
stopped every one-replica trial at its upgrade. So there is a second guard, at the other end: a receiver does not follow a
leader whose cluster is no majority of the controllers that it lists. That also covers a lone replica with an *empty*
directory, which no stored record could.

## Ready

`/health` rested on the number of the last leader heard of, which was never cleared. A follower is now ready if it heard
the leader within an election timeout, and has applied what the leader had committed at most ten timeouts ago. Comparing
with the newest commit index would flap in every storm, and comparing once, at the start, would miss a follower that falls behind.

## Cancelled in silence

After two minutes of silence the leader cancels a host's transfers, and the agent was never told. The ledger takes each
sequence number once, so the agent cannot simply repeat them.

| Option | Verdict |
|---|---|
| Store a "cancelled" mark in the host's book | No. It changes snapshots, and replicas of two releases would disagree on it |
| The scheduler announces them again under new numbers | No. Every assignment and ending would need translating |
| **`Resume` names the oldest live transfer, and an agent that holds an older one takes a new incarnation** | Kept. Nothing new is stored, the scheduler does not notice, and it also mends what `replica recover` loses |

The price is a second table of live transfers in the agent, at 24 bytes each. It could also hide a lost acknowledgement from
the storm benchmark, which therefore fails if any agent announces again.

## A damaged snapshot

The leader could check its snapshot before serving it, but offers repeat twice a second and a check reads the whole file. The
follower checks anyway. So it now says when the checksum fails, and the leader writes a new snapshot from memory. In the
case that showed the fault, the follower had written 5,179 MB and applied nothing. It now catches up after 167 MB.
