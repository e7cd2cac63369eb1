# Answering a storm

## The problem

400,000 transfers arrive at one instant from 2,400 agents, and each needs a durable acknowledgement and an assignment
within 50 ms. `foreflow bench storm` measures it. The figures that this work ended with are in
[the earlier figures](earlier-figures/storm.md). Those below are of earlier commits, on an idle 32-vCPU machine
unless they say otherwise: three runs of 8 to 20 storms, alternating with the commit before.

| Commit | What changed | p99 of a warm storm, ms | First storm's max, ms |
|---|---|---|---|
| 7f77a1f | One thread plans, proposes and acknowledges | 100 to 490 | 445 to 676 |
| 635e9b0 | Placements go before observations, endings and advice | 60 to 120 | 439 to 474 |
| b94d3e4 | Shards place; the planner is told afterwards | 48 to 98 | 222 to 403 |
| 04f17b6 | Acknowledge at the commit; a varied rehearsal; memory touched early | 29 to 70 | 52 to 71 |

## Following the bottleneck

**The commit was never it.** The design began by fearing the commit, and planned while it was in flight. A storm is about
5 MB of log. A timeline of one storm showed the median report taken at 27 ms, committed at 52 and placed at 85.

**Work that nobody waits for.** A profile of the planning thread gave 42 ms a storm to placing, 26 to observations, 43 to
endings and 44 to making plans and sending advice. Putting placements first halved the latency.

**Placing, on one thread.** It cost 105 to 140 ns a transfer, against the 18 that a bare loop over arrays had suggested.
The profile was flat: a fifth in choosing the spine, a fifth in Protobuf's builders, a quarter in the planner's ledger.
Tuning might have won a third. Worse, one round of planning took 30 to 70 ms on that same thread, so any storm could meet
one. But choosing a spine needs only the weights and a counter for each rack pair, and a rank needs only the last plan. So
`place` was split. Shards run `choose` in parallel, under a lock for each source rack, and the planner is told after the
acknowledgement. The price is that a stuck planner no longer stops answers, so the office watches it, with a limit of 1 s.

**Applying.** Decoding a storm into the ledger took about 20 ms, after the commit and before the acknowledgement. An
acknowledgement needs only the commit. Entries are now posted at once and entered by the planning thread, or by whoever
next reads a book.

**The first storm.** A rehearsal was there from the start and did nothing: 450 ms. The first guess was page faults, and
touching the heap beforehand left it at 307 to 532. A compile log gave the answer. The placing loop was thrown away 1 ms
into the storm, because the rehearsal's shuffle keys had all been small enough for `Long.valueOf`'s cache, and it was back
76 ms later. Meanwhile every shard ran the profiling version, probably fighting over its shared counters. The rehearsal now
varies everything that it can, fails over, and runs three times so that its own teardown is in the profile too.

**Plans.** With 10,000,000 live transfers, most storms took 45 ms and every fourth or so took 100 to 2,500. Snapshots were
the suspect, and were too rare for that. The standing plan had grown to 100 kB, and each round sent it to 2,400 hosts at
once: 238 MB, ahead of every renewal. Advice is now paced at 64 MB/s, news of reducers first, and a plan that is still
waiting gives way to its successor. A plan of that size then takes 4 s to reach every host. Sending differences would be
better, and was not built.

**The load generator** is what is left. At the 99th percentile it hands a fetch to the client 16 to 65 ms late, out of a
latency of 29 to 70. Real agents would each have a machine. The lag is counted all the same.

Pacing took the run with 10,000,000 live transfers from a p99 of 1,284 ms and 5,127 lapses to 61 ms and none. (The second
run also had sizes first.)

## What was still slow

**10,000 hosts.** The p99 was 4,129 ms before pacing and 2,812 after, but refusals rose from 2,061 to 142,174. We guessed
at the planning thread, and meant to split its ledger by rack. A profile showed that the cost was packets:
[fewer-packets.md](fewer-packets.md).

**Separate machines.** Controllers of 4 vCPUs behind a user-space tunnel could not hold 2,400 leases (a p99 of about
4,000 ms), nor 800 steadily (602 to 957 ms). The same file takes that further.

## Tried without gain

| Idea | Result |
|---|---|
| G1 with huge pages and a 10 ms goal, in place of ZGC | Single-thread placing 42 ms against 55, but warm storms 55 to 620 ms against 48 to 98 |
| Forbidding the compiler's speculation (`PerMethodTrapLimit=0`) | 1.2 to 2 times slower on one thread, on a busy machine. Not pursued |

## The ledger's layout

| Layout | Why not |
|---|---|
| Growing columns for each host | All hosts outgrow their arrays in the same storm, and one old transfer pins everything after it |
| Each batch as it arrived, with a bit for each row | Batches of one row would cost 110 bytes a transfer, and a snapshot would visit each |
| **Immutable pages of 64 rows, which shed ended rows** | 24 bytes a row. A snapshot copies 160,000 references for 10,000,000 transfers |

The first two were rejected by arithmetic, and not built.

## Mistakes in measuring

- Half an hour went on runs beside other work, where a safepoint alone could take 278 ms. CPU profiles and compile logs
  were still true there. Latencies were not.
- The checks reported transfers without assignments after first storms. A lease had lapsed between the moment that all had
  settled and the count. The benchmark now counts again until all hold at once, and fails if they never do.
- Netty spins through the last half millisecond before a timer. With 200 agents' timers on a loop, it never slept.
