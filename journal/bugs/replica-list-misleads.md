# `replica list` gave wrong numbers, and no reason for silence

**Found by** the test of the operator's tools, model-run.

**How it showed.** With `--peers` in another order, it said that replica 1 led while replica 0 did. Without `--certs`, or with a refused certificate,
it said only "no answer" of healthy replicas. So did `verdict` of an agent.

**Cause.** `ListCommand` numbered by position. `OperatorClient` and `RemoteAgent.ask` dropped each failure.

**Fix.** A replica that answers is listed under its own number, with a remark if `--peers` has it elsewhere. "No answer" comes with its reason in both commands.
If no replica answers and `--certs` is missing, `list` names that option.

**Cost.** None.

**Test.** `OperationsTest.listGivesEachReplicaItsOwnNumberWhateverTheOrderOfPeers`, `listSaysWhyAReplicaDoesNotAnswer` and `VerdictCommandTest`, which were seen to fail without the fix.
