# Stopped clients cost the server processor time

**Found by** a model that tested the agent. 4,000 stopped connections took 36% of a core.

**Cause.** The hook looked at each connection with an unsent answer every 15 ms.

**Fix.** Once a connection is known to stand still, the next look waits until it moves.

**Test.** `GateTest.aStoppedClientCostsNoTimerUntilItMoves`.
