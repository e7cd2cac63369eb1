# A relay that repeated an old frame or nonce was never left

**Found by** a model that tested the core, once each. The protocol's simulation then showed both.

**How it showed.** The rack's agents had no lease for 20 s, though the standby was sound.

**Cause.** An agent leaves a way that brings answers and no frames, but a repeated frame counted as one. And when nonces were lost the leader only ended the session.
The next began inside TLS, worked for a moment, and ended in the same way.

**Fix.** Only a newer frame counts. A leader closes an agent's connection once two of its sessions have missed messages with no lasting lease between.

**Cost.** An agent that is twice paused for 2 s, with under 2 s between, makes a new connection.

**Test.** `LapseTest.agentsLeaveARelayThatPassesOnOneFrameAgainAndAgain`, and the next.
