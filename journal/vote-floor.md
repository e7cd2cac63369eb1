# Disks that come back old or empty

**Problem.** Raft's proof assumes that disks remember. With A and B holding an acknowledged entry and C behind, B returning
with an old disk lets B and C elect a leader without it. `BrokenMechanismTest` shows that loss with the guard off.

**Starting point.** On every start, ask all peers for their term and last position; then vote only above the highest
term, for logs that reach the highest position. The term half costs nothing: MicroRaft is started at that term with its
vote already spent. The position half is a filter on vote requests, both ways.

## What had to be added

| Addition | Why | Found by |
|---|---|---|
| Answers include unsynced entries | A leader can count the prober's old acknowledgement for an entry that its own disk lacks yet | Reasoning |
| Rounds repeat until the replica's own log reaches the floor | A floor can rest on an uncommitted entry that is then lost. Two such floors of three bar every candidate for ever | Reasoning |
| Seats: only whoever answers a fresh probe at the address is heard | A replaced machine that still runs votes in the same place as its successor | Reasoning; the model fails without it |
| A leader's voucher | Otherwise five replicas with one down cannot be restarted in turn | Reasoning; the model fails if it need not commit |
| A round starts over when a peer restarts | Below | **The model** |
| A new machine's answer is provisional | Below | **The model**, and then the simulation |
| A majority of empty disks waits for an operator | Two new machines would otherwise adopt the survivor's log, and silently lose what it lacked | Reasoning |
| An empty disk stores its first floor, and counts as lost until some log reaches it | Otherwise it counted as sound once it had rejoined, and a second wipe before it caught up lost entries silently ([more](reading-the-sources.md#a-second-wipe)) | Reasoning; `RejoiningTest` shows the loss without it |

**The bug that the model found.** I believed that an answer from every peer was enough. It is for three replicas, and for
five with one lost disk. With two, it took 34.6 million states to find this: B votes for X (or acknowledges its entry) and
loses its disk. C answers B. Then C votes too, X wins, and X loses its disk. X answers B, knowing nothing. B has heard
from everyone, and its floor is too low. The answers were not of one moment. Now they count only if asked for after every
peer's current incarnation was seen. The same bounds then pass, in 88.2 million states and 12 minutes, which is too
long for the test suite; it keeps a one-candidacy case, which fails without the rule in 2.8 million.

**"A majority of the peers" is not enough** for five, though it is the usual rule for recovery. The one peer that is not
asked may be a candidate that holds the forgotten vote. The model shows it in 87,000 states. The voucher works
because its entry reaches a majority of the *others*, after which that candidate's log is too short to win.

**The hole that I tried to leave.** The model also failed with five replicas, a replaced machine that still runs, and a
second lost disk: the old machine wins with the forgotten vote, and nobody asks it, since probes go to its successor. I
judged that too far-fetched for another phase, and wrote it down as a limit. Then 1 of 10,000 simulated seeds replaced two
machines at once, and the old pair and the new each elected a leader in term 6. Replacing two of five is something that an
operator would do. The fix was 20 lines: a new machine's answers are provisional until every peer has recognised it.

## Membership: numbers stay, machines change

Raft's own membership changes were the other option. They fit badly. An old disk does not know who the members are, so it
does not know whose answers to wait for, and a member that was removed never answers. MicroRaft also commits with two of
four voters, which the floor's argument does not cover. With the guard, an empty disk under an old number is already safe,
so replacing a machine is only a change of address. The cost is that going from three to five takes a restart of all
replicas, during which jobs run on default routing.

## The checker

The model is a Java test and not Promela, so that it runs wherever the build does and can merge states that differ only in
numbering. My first version bounded terms, and finished none of five configurations in 25 s on a busy machine. Bounding
*candidacies*, and dropping votes beyond a majority, brought the smallest to under a second.
