# With a topology file, a restarted agent cannot show a loss

**Found by** the model that mended joining, by reasoning.

**How it showed.** If the controllers' disks are lost and every agent has restarted, no alert says that the ledger went back.

**Cause.** Such an agent [keeps the leader's term only in memory](../trust-without-clocks.md#an-agent-that-restarts-while-the-controllers-are-away).

**Fix.** None. It is open.

**Test.** `ControllerTest.anAgentThatHasRestartedMeanwhileShowsTheLoss` is expected to fail.
