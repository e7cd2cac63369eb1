# Slow disks excused a leader that was too far from its agents

**Found by** a model that tested the core.

**How it showed.** With syncs of 35 ms, a leader that was 200 ms from its agents kept office for 75 s, and none had a lease.

**Cause.** [Slow disks excuse missing leases](slow-disks-pass-office-round.md), and the leader could not tell that it was at fault too.

**Fix.** The leader measures the way itself. A greeting names the newest epoch that the agent holds, and the leader knows when each frame left. It is at fault if most agents lack a frame that is over 85 ms old.
A first fix had agents say that answers were slow. Those of 0.3.0 do not, so that field has gone.

**Cost.** A session remembers 16 frames' times.

**Test.** `UselessLeaderTest.neitherSlowDisksNorAFullLedgerExcuseADistantLeader`, at 140, 200 and 900 ms.
