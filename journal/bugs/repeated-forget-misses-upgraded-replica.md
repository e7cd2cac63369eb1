# A repeated `--forget` missed the runs that an upgraded replica had kept

**Found by** the test of the controller's fixes, model-run.

**How it showed.** A replica of 9b87c53a kept the runs of `--forget 'app-*'`, wrote a snapshot and was upgraded. The repeat that the README asks for said "no run matches". When that replica led, the runs were back.

**Cause.** The leader made the order from the runs that it held itself, and stored none if it held none.

**Fix.** A repeat is stored whenever an order of that pattern stands, and covers all that the earlier ones did, short of a time that lies ahead. An identical order replaces the earlier one, so repeats push no other out.

Applying every order to a snapshot's runs would need no repeat. It would also drop the real runs that were stored despite an order [from a wrong clock](wrong-clock-ends-learning.md).

**Cost.** Such a repeat says `forgot 0 run(s)` and exits with 0, where it exited with 2.

**Test.** All seen failing: `StoredRunsTest.aRepeatedOrderReachesTheRunsThatAnotherReplicaKept` and `repeatsOfOneOrderPushOutNoOther`,
and `FollowingSourcesTest.aRepeatedOrderIsStoredThoughThisReplicaHoldsNoneOfItsRuns`.
