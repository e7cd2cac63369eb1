# `replica replace` changed another cluster if it was given only that cluster's survivors

**Found by** the test of the controller's fixes, model-run, as a lead. It was then shown on real controllers.

**How it showed.** A newcomer was started for one cluster, and `--peers` listed it with replicas 0 and 1 of another. They stored the move, and their own replica 2 was no longer ready. The command exited with 1 only after its wait.

**Cause.** [The check](replace-moves-another-clusters-replica.md) compares clusters' names, and a newcomer has none yet.

**Fix.** A replica tells the operator its `peers`. For a newcomer, the command also asks those for their cluster's name. Addresses are not compared, since one machine can go by several.

**Cost.** One field in the answer to an operator. A peer that only the newcomer lists, and that does not answer, delays the command by up to 3 s and is passed over. A newcomer of 9b87c53a tells no peers.

**Test.** `OperationsTest.replaceRefusesSurvivorsOfAnotherClusterThanTheNewcomerWasStartedFor`, which was seen to fail without the fix.
