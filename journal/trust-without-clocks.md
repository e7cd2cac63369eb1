# Trust without clocks

**Problem.** Voiding compared the operator's clock with the leader's. A shut-out was the state of one entry, which a let-in, a reused number or a lost log erased.
Only the rows in bold were built. The others were reasoned.

## Ordering tokens and voidings

| Option | Verdict |
|---|---|
| The leader makes tokens | `init` and Helm make them before there is a leader |
| A counter from 0 | Tokens from Helm and from 0.3.0 carry none, so dates would be a second mechanism, and a voiding by a leader of 0.3.0 would miss the new tokens |
| **The stored second becomes the counter** | Each voiding raises it by at least 1. A token names the value that it follows, and one that names none counts as naming its date. What 0.3.0 had voided stays void, with no migration |

`token` asks the leader. With none, it takes the last value that its directory has heard, and failing that its own clock, which it notes so that the next voiding from there is higher.
The chart keeps the same note in its Secret, and a voiding also passes [the token that lies in its directory](bugs/helm-token-outlasts-voiding.md).

One thing still rests on clocks: an unused token whose maker had heard of no voiding, and of which the voiding's directory has no trace.
Made before the voiding by a clock that is ahead, it has the same bytes as one made afterwards by a right clock. So a leader must take both or neither.

| Option | Verdict |
|---|---|
| Refuse both, once there has been a voiding | Helm cannot ask a leader, and a mounted Secret cannot take a note. After one shut-out, no node could join such a cluster again |
| Refuse one that is dated ahead when it is shown | A thief waits |
| Register each token with the leader | Neither Helm nor 0.3.0 can |

## A shut-out that is lost with the log

| Option | Verdict |
|---|---|
| Keep it beside the log | It is on the same disks |
| Write it in `authority.pem` | Someone must copy that to the controllers |
| Believe the hosts' copies | Any host could shut out all others |
| **Hosts keep a signed list that only grows, and give it back** | A let-in is a flag on one shut-out, so merging two lists is a union, whichever is older |

From the loss until the first host that had heard asks again, the leader admits the key, and no design without a surviving copy at the leader can do better. It then shuts it out again.
Hosts later came to [give back the whole roster](giving-back-the-roster.md).

Giving back the voiding would have locked out every sound host that had joined before it, since a forgotten host's certificate counts as a token of its age. So hosts now get a new certificate after each voiding.

## An agent that restarts while the controllers are away

Its copy of the roster now has the leader's term, so it can show a loss after a restart. With a topology file it keeps no such copy, and goes by [a bookmark](bugs/restarted-agent-shows-no-loss.md).

## A node whose files have all gone back

It refuses other hosts until it has heard a leader, and now hears one whatever its disk or rack script does. While no controller runs, it still admits an operator that was shut out since.

| Option | Verdict |
|---|---|
| Admit no operator either | `mode pass-through` must work when the controllers are down, which is when it is needed |
| Have the operator's command bring the newest shut-outs | A thief would leave them out |
| Ask other hosts | Those that have just started admit no host. With none in reach, the choice is the same as before |

A node that is cut off, with files from before the shut-out, has exactly the inputs of a sound node of a cluster in which nothing was shut out. No rule can have one refuse and the other obey.
`JoiningTest` keeps that case as expected to fail.

## Through an upgrade

One run upgraded three real controllers of 0.3.0 in turn, beside agents of both releases, and then took them back. The old release's live token joined at each step, and its voided token and shut-out key never did.
An old agent heeded a new shut-out, and no loss was reported.

## Three leads

- **A ledger's count that differs from the files near 125,000 blocks** repeats, and is no loss. With 124,000 live, a second job wrote 10,000, of which 1,000 were announced. The count stayed at 1,000 once the first job was deleted, and
  only 125,000 had ever been acknowledged. Four reducers then added their 36 missing blocks, as [the protocol says](../docs/internals/protocol.md). Nine rounds without such an overlap, three with a leader killed or paused, matched the files exactly.
- **A paused agent that accepted a frame 2 s after an election** had decided before its pause, and written its history after it. Since 480a0197 the history has the time of the decision, which `ReceiverTest` checks. The run was not repeated.
- **[A pod that claims another application's id first](bugs/pod-claims-anothers-id.md)** was real. Agents now name every application `ID@NAMESPACE`.
