# A replica that led again gave part of a shuffle as the whole

**Found by** a model that tested the core.

**How it showed.** An agent was dead while its host sent 80 of a job's 90 MB. After office returned to an earlier leader, `explain` gave 10 MB with no warning.

**Cause.** `Stories` took itself to have heard everything since its first term.

**Fix.** It forgets how far back it has heard at the start of each term.

**Cost.** None.

**Test.** `StoriesTest.aReplicaThatLeadsAgainKnowsThatItMissedTheTimeBetween`.
