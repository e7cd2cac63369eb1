# `jobs --forget` said that it had failed, and then took effect

**Found by** an earlier test as a lead, and shown on real controllers, model-run.

**How it showed.** Both followers were paused just before the order. The leader answered 500, "failed; see the node's log". When they woke, the runs were gone.

**Cause.** The leader lost office with the order in its log, which the next leader may or may not commit. Nothing caught that exception.

**Fix.** It answers 503, and says that the runs may yet be forgotten. Commands print each replica's own reason for a 503, where they used to say "does not lead" for all of them.

**Cost.** None.

**Test.** `FollowingSourcesTest.anOrderToForgetThatADeposedLeaderTookIsSaidToBeUncertain` and `LeaderOptionsTest.repeatsWhyAReplicaCouldNotAnswer`. Both were seen to fail without it.
