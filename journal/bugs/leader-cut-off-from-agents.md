# A leader that was cut off from its agents kept office, and cancelled every live transfer

**Found by** the test of the controller and topology changes, model-run.

**How it showed.** With a firewall rule between the leader and all agents, no agent had a lease for as long as the rule stood. The
leader answered 200 at `/health`, and after 120 s it cancelled 100 of 100 live transfers as `agent_silent`.

**Cause.** Raft judges a leader only by its peers, and nothing else could end its office. `SilenceWatch` took the leader's own
deafness for the silence of every host.

**Fix.** Each replica has a `Watchdog` on a thread of its own. Four times a second it looks whether each thread, the log and the
renewals have moved, and tells the other replicas whether it is fit and which agents it reaches. `Succession` has the leader
resign in favour of a fit replica that would do better, by [the rules in the manual](../../docs/internals/controller.md#transferring-leadership). A
replica's patience doubles at each handover, so a trouble that every leader has does not keep office moving. Silence counts only
while the leader is able to serve and no replica reaches the host.

An agent counts as reached after its third `Hello` on one connection. It sends no third unless it has heard an answer, so that
shows both directions with no new message, and older agents count too.

The first version counted an agent as served once it had been sent `Resume`. In the simulation, a leader whose messages to agents
were delayed by up to 900 ms then kept office, since a session now and then got that far. Only a lease that lasts about half a
second now counts.

If no replica at all reaches a host, its transfers are still cancelled after 120 s, and it announces them again when it is back.

The same holds for a host that reaches only a follower which is cut off from the leader. The test of the core, model-run, asked about that, and it was played on real
programs: the 100 transfers were cancelled by a committed entry, and were live again 1.1 s after the cut ended. That host reaches no quorum and has no lease, and the leader cannot tell it from a dead one.
To spare it, the leader would have to cancel nothing while any replica is unheard, and one dead replica would then keep every dead host's transfers for good.
The manual of 9b87c53a promised the cancellation after 120 s without a session at the leader, so that promise holds. The words "no replica was in touch" came with this fix, and now say which replicas count.

**Cost.** In the case, placement resumed after 5.5 s. One host that only the leader cannot reach now causes an election, after at
most a minute. Each replica sends each other four notes a second, of one bit a host. A replica of an earlier release sends none,
and is never handed office.

**Test.** `UselessLeaderTest` and `SuccessionTest`.
