# A refused agent did not log why

**Found by** a model that tested joining, as a lead.

**How it showed.** An agent restarted with a key that was shut out. Its log did not give the leader's cause.

**Cause.** That went only to `status` and `doctor`.

**Fix.** Each new cause is logged. No cost.

**Test.** `JoiningAgainIT.anAgentLogsWhyTheLeaderRefusesIt`.
