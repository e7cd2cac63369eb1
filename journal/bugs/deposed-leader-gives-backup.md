# A deposed leader gave a backup

**Found by** a model that tested the core.

**How it showed.** A leader that woke from a pause answered `/api/runs.txt` with 200 in three of eight tries. The backup would lack its successor's runs.

**Cause.** It went by its own belief that it leads.

**Fix.** It asks its quorum first, as it does before it calls the ledger complete.

**Test.** `FollowingSourcesTest.aDeposedLeaderGivesNoBackup`.
