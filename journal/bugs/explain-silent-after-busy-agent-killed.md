# `explain` did not say that it lacked what a killed agent had just served

**Found by** the test of the controller's fixes, model-run.

**How it showed.** An agent served 32 MB, the last 24 MB in the moment before it was killed. `explain` said 8 MB and named no host, under the same leader and after a failover.

**Cause.** An agent reports each second and saves every 5 s. Its successor vouched for any file that was under 10 s old, and the leader doubted only shuffles from before its term.

**Fix.** The file says whether its agent wrote it as it stopped, and the next agent vouches only for such a file. It takes that mark off as it starts, since it may be killed before its own first save.
For every shuffle, the leader names a host whose agent had outputs at its last report, and is away or has a successor that does not vouch for that time.

**Cost.** One field in the file, and one more write at a start. `explain` also names a host that lacks nothing: one whose agent was killed, or restarted without `state`, while the shuffle's files lay idle.
A shuffle that the killed agent had never reported was [at first](explain-silent-about-cut-off-host.md) doubted only after a failover.

**Test.** In `AccountArchiveTest`, `aKilledAgentsAccountsAreToldButNotClaimedToBeComplete` and `anAgentThatIsKilledBeforeItsFirstSaveLeavesAGap`. In `StoriesTest`,
`namesAHostWhoseAgentEndedWithoutItsLastSaveWhileItHadOutputs` and `namesAHostWithOutputsWhileItsAgentIsAway`. Each was seen to fail without the fix.
The earlier agents in `AccountArchiveTest` had only made a routine save, and were expected to be vouched for, which is this bug. They now stop.
A second, model-run reading found that test as strict as before.
