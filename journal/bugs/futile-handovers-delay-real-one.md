# Futile handovers delayed a needed one

**Found by** a model that tested the core.

**How it showed.** After five minutes of a slow network, a leader that was cut off from all agents kept office for 36 s.

**Cause.** One count of handovers doubled the wait for every trouble, and good service did not reset it.

**Fix.** Each trouble has its own count, which is dropped once the replica has led for 10 s without that trouble. It is also dropped [if the last leader coped](far-leader-reelected-keeps-office.md).

**Cost.** None known.

**Test.** `UselessLeaderTest.givesWayAtOnceAfterHandoversThatMendedNothing`, and `SuccessionTest`.
