# A large roster was not given back

**Found by** a model that read the code for joining.

**How it showed.** After a lost log, the leader took back none of a roster of 2,400 hosts with eight predecessors each.

**Cause.** The copy did not fit in a question's 2 MiB, so the agent left it out.

**Fix.** A question may have 8 MiB. The leader commits a change that would not fit in an entry of the log in several, with the charter last.

**Cost.** Each connection for the roster can take up to 8 MiB of a controller's memory. A still larger roster gives back only its voidings and shut-outs of hosts.

**Test.** `LostRosterTest.aRosterOf2400HostsWithEightPredecessorsEachIsGivenBack`.
