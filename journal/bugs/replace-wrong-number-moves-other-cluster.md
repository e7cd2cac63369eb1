# `replica replace` with a wrong number still changed another cluster

**Found by** the test of the controller's fixes, model-run.

**How it showed.** `replace 1` was given replicas 0 and 1 of one cluster, and a newcomer of another in place 2. They stored the move, and their own replica 2 was no longer ready.

**Cause.** The command moves every newcomer, but [its check](replace-moves-wrong-cluster.md) read only the `peers` of the replica with the given number.

**Fix.** It asks the `peers` of every listed replica that has no cluster's name yet.

**Cost.** Up to 3 s for each further address that only a newcomer lists and that does not answer.

**Test.** `OperationsTest.replaceRefusesSurvivorsOfAnotherClusterThanTheNewcomerWasStartedFor` now also runs with the wrong number. That was seen to fail without the fix.
