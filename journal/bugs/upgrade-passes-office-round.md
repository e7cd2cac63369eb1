# Leaders passed office to and fro during an upgrade

**Found by** a model that audited failover.

**How it showed.** From 0.2.0, upgraded replicas handed office to one another until the last was upgraded. `/health` was mostly 503, where the manual says to wait for 200.

**Cause.** A leader may write nothing while a replica is older. The watchdog took its renewing no lease for a stall.

**Fix.** Waiting for an older replica is neither a stall nor poor service, and such a leader is ready.

**Cost.** None known.

**Test.** `UpgradeTest.theLeaderStaysAndIsHealthyWhileItAwaitsAnOldReplica`.
