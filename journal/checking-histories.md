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
