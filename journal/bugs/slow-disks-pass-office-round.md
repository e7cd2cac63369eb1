# Slow disks sent office round the replicas

**Found by** a model that tested the core.

**How it showed.** With syncs of 60 ms on every controller, office was handed on four times in a minute.

**Cause.** The watchdog excused disks from 80 ms, since it counted two syncs for a report. Under load a report first waits for the entries before it.

**Fix.** It counts four syncs and the way there, so disks excuse lapsing leases from 32 ms. They do not if the planner is late, or if [the leader is far from most agents](far-leader-excused-by-disks.md).

**Cost.** None is known.

**Test.** `SlowDisksTest`, and `UselessLeaderTest.neitherSlowDisksNorAFullLedgerExcuseADistantLeader`. A protocol simulation with syncs of 30 to 78 ms and 50 reports a second from one host did not show the bug.
