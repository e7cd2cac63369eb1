# `replica replace` with one wrong address changed another cluster

**Found by** an earlier test of replication as a lead, and shown on real controllers, model-run.

**How it showed.** Two clusters of three ran without TLS. `--peers` named the other cluster's replica 1 in place of this one's. The command exited with 0. The other cluster
stored the move, and stopped dialling its own replica 2, which was no longer ready. With TLS it takes two clusters that share an authority.

**Cause.** Replicas told the operator their number and their count, but not their cluster's name.

**Fix.** They tell it, and the command changes nothing if two names differ. That also refuses a newcomer that is another cluster's replica.
A replica of 9b87c53a tells no name, and neither does one that has none yet, so the check passes over those.

**Cost.** One new field in the answer to an operator, which earlier commands ignore.

**Test.** `OperationsTest.replaceRefusesAListThatNamesAnotherClustersReplica`, with the wrong address in each place. It was seen to fail without the check.
