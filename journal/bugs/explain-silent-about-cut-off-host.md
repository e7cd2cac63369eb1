# `explain` named no host if one was cut off before it had told of a shuffle

**Found by** the test of the controller's fixes, model-run.

**How it showed.** Two hosts served 32 MB each, and one was cut off from the controllers before its maps wrote. `explain` gave 32 MB as the whole, with no warning. It stayed so if that agent was then killed.

**Cause.** For a shuffle that began under this leader, [the earlier fix](explain-silent-after-busy-agent-killed.md) doubted only hosts that had reported a part.

**Fix.** The leader notes when it first missed each agent. It names a serving host that has been away since before the shuffle's last activity, or whose accounts have a gap during the shuffle.
An agent that comes back tells everything again, and its host is no longer named.

**Cost.** A host that is away is named for every shuffle that is active meanwhile, also if it had no part. The leader looks through its shuffles once for each restart of an agent.

**Test.** In `StoriesTest`, `namesAHostThatWasCutOffBeforeItToldOfItsOutputsUntilItIsBack` and `namesAHostWhoseAgentEndedWhileCutOffUnlessItsSuccessorHasItAll`. Both were seen to fail without the fix.
