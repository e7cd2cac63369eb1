# Office went round replicas whose disks were all slow

**Found by** the test of the core, model-run.

**How it showed.** With syncs of 0.4 s on all three replicas, office was handed on every 11 s, to replicas that were as slow. The log did not name the disks.

**Cause.** Reports went unanswered for longer than a lease, and `Succession` held that against the leader. A replica's note said nothing of its disk.

**Fix.** Each note says how long the replica's syncs now take. The leader takes the quickest majority's time, and does not count
[what that explains](../../docs/internals/controller.md#transferring-leadership). It logs the time. A disk that has been idle for 2 s counts as quick, so an old slow sync excuses no
leader that sends no entries.

The first version excused only lost leases and a stalled log. In the simulation, syncs of 1.5 s then still moved office, because renewals stop too.
That run also showed [elections that did not end](slow-disks-election-never-ends.md).

**Cost.** While a majority's disks are slow, a leader whose leases fail for a second reason too, such as a slow link, keeps office. A stuck thread or unreached agents still end it.
Notes gain a field that older replicas ignore.

**Test.** `UselessLeaderTest.officeStaysOnSlowDisks` and the three tests after it.
