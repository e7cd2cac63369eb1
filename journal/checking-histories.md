# Judging a run by its history

## The problem

The four promises must be checked by something that shares no logic with the nodes, on real processes, where no one
observer sees everything. A check that passes because nothing was recorded is worse than none.

## Decisions

**Durability is judged by term, not by time.** The obvious rule is that a new leader must know whatever was acknowledged
before it took over. It misses a case: an acknowledgement from the old leader can still be on the wire when the new one
is elected, and it binds all the same. So each leader writes down its whole ledger before any agent has spoken to it, and
must hold every transfer acknowledged in any earlier term, whenever the agent heard. Because the list is written first, an
agent that announces again cannot hide a loss.

**Fallback is judged three ways.** Timing from the injected fault covers only faults that the lab knows of, and says
nothing of a leader that is slow. So every steered chunk must also be within 200 ms of the last nonce that was answered,
and within 200 ms of any announcement still unanswered. The third rule found a real bug the first time that the protocol
simulation used it: an announcement queued behind a report in flight was timed only from its own report, so a slow leader
could keep an agent steering for 320 ms. The rule was also wrong in one way. It took an overloaded leader's prompt refusal
for silence, and now counts it as an answer.

**A fault has two times.** Sending a signal takes a while on a busy machine, so the lab records when it began and when it
was sure. The published `fallback_max_ms` counts from the earlier, and a violation from the later. The figure is then an
upper bound, and a violation is certain.

**Silence is not success.** The verdict carries how many leaders, transfers, epochs, blocks and chunks were checked, and
an event that lacks a field is an error and not a zero.

## What it cannot see

Agents' own reasons for ending a transfer are taken on trust. Times come from wall clocks, so a run on several machines
needs `--skew`, which loosens each comparison across machines by that much.

## Absence is not innocence

The checker at 32c34be printed how much it had checked, and we took that for enough. It still exited with 0 on a history with no
`leader_knows` events, on one with no `steered` events, and on one in which every job had failed. Every rule looked for a bad
event, so losing events could only help.

| Option | Verdict |
|---|---|
| Demand a least count of each kind | A night of small blocks rightly steers nothing, and `stock` has no leader |
| Demand what other events imply | Kept. Taking office implies a ledger. Steering is implied by the switches, which now record each host's first marked packet |

The idle-disk rule needs two witnesses for the same reason. The agent says that a request waits, and the emulated disk says that
nobody wants bytes. To test it we turned the scheduler's detection of stopped readers off. The old example then still passed,
and rightly: its four frozen reducers now share one connection, and so hold only one of the disk's places. With eight frozen
applications, another job took 22.6 s and the checker reported it. With detection on, that job took 4.5 s, against 2.2 s under
`stock`, and waited 1.9 s at the idle disk.

Caps and order are sampled every 20 ms, and count only when two samples in a row show them. An agent that wakes from a pause can
take a sample before its lease's timer has run, and one sample would then be an act under a deposed leader.
