# An agent's clean stop raised an old loss again

**Found by** a model that tested the core.

**How it showed.** Once the ledger had gone back and been made complete, each agent that stopped raised the alert anew. 0.3.0 did not.

**Cause.** A farewell is logged as the agent's first join, which still named the position that had been lost.

**Fix.** A farewell names no position.

**Test.** `ControllerTest.aFarewellRepeatsNoLoss`.
