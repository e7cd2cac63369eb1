# `explain` left out in silence what an agent had forgotten

**Found by** a model that tested the core.

**How it showed.** The host that served 80 of a job's 90 MB later held 4,200 other shuffles. After a failover, `explain` gave 10 MB with no warning.

**Cause.** An agent that dropped old accounts still said that they reached back to its start.

**Fix.** It reports and saves how recent a shuffle it has dropped. A new leader names it for shuffles up to then of which it told nothing.

**Cost.** One more field in the report and in the file `shuffles`.

**Test.** `StoriesTest.aNewLeaderDoubtsAHostThatHasDroppedAccountsOfThatTime` and `AccountArchiveTest.saysHowFarBackAccountsWereDroppedAndSoDoesTheNextAgent`.
