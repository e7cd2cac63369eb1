# Marks that leave Linux's priority alone

Linux derives a packet's priority from its DSCP: on a host when `IP_TOS` is set, and on a router as it forwards. Of the marks 1, 3, 5 and 7, the default queue served 3 strictly
last and 5 strictly first. [Fetches starved](bugs/path-mark-fails-fetches.md).

## Tried: keep the values, and set the priority back

The hook could set `SO_PRIORITY` straight after `IP_TOS`, and the switches' script could do the same in nftables. No site would have had to change its rules.

Those are two system calls, and a busy socket sends between them. Such a packet waits in the last band, and TCP does not send it again while it is queued.
A small program moved one of six connections to a mark and back, up to 600 times, on a full link of 500 Mbit/s with `pfifo_fast`.

| Mark | Gap between the calls | Runs with a stall of over 0.3 s |
|---|---|---|
| 3 | None added | 1 of 3 |
| 3 | 5 microseconds | 1 of 2 |
| 3 | 50 microseconds | 2 of 2 |
| 7 | Each of the three | 0 of 3 |

Those stalls ended within 5 s. On a link whose middle band never empties they would not. The fix would also have reached no hook that is already loaded, and every Linux spine would have needed a script.

## Chosen: other values

A DSCP whose last three bits are 0 or 1 gives priority 0, and 6 or 7 gives priority 4. `pfifo_fast`, `prio` and `fq` put both in the middle band. Only ten odd values under 40 are
of that kind, so the list goes on with 6, the four highest drop precedences of assured forwarding, and five odd values from 41. The class selectors are left out, since
programs such as OpenSSH send them.

It costs an upgrade step, since every switch needs its rules again. Four spines have four classes where they had five, and nine or ten spines one where they had two.
A site that has mapped priority 4 to a queue of its own, as with `mqprio`, still sees half of the marks there.

The shared case `doctor-passes-missing-rule` has the old values written into it. A copy that takes them from `foreflow rules`, and is otherwise the same, is right.
