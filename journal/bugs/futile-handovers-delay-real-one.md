# Futile handovers delayed a needed one

**Found by** a model that tested the core.

**How it showed.** After five minutes of a slow network, a leader that was cut off from all agents kept office for 36 s.

**Cause.** One count of handovers doubled the wait for every trouble, and good service did not reset it.

**Fix.** Each trouble has its own count, which is dropped once the replica has led for 10 s without that trouble. Missing leases get one prompt try from each replica.

**Cost.** A replica that gave up office for missing leases, and next leads with none again, waits five minutes. One that stalled as leader again and again, and stalls within 10 s of its next term, still has its doubled wait.

**Test.** `UselessLeaderTest.givesWayAtOnceAfterHandoversThatMendedNothing`, and `SuccessionTest`.
