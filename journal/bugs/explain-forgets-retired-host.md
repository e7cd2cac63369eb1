# `explain` left out a retired host in silence

**Found by** a model that tested the core.

**How it showed.** A host served 80 of a job's 90 MB and was retired. After a failover, `explain` gave 10 MB with no warning.

**Cause.** Only serving hosts could be named as unheard.

**Fix.** Each replica notes when it learnt of a retirement. A new leader names those hosts for the shuffles that began before.

**Cost.** The roster has no dates, so a replica that has restarted names all retired hosts for shuffles from before its start.

**Test.** `StoriesTest.aNewLeaderDoubtsAHostThatHasBeenRetiredSinceTheShuffle`.
