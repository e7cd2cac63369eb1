# Reducers hung once a widened front was removed

**Found by** the test of the supervisor's fixes, model-run.

**How it showed.** One drain widened `front`, and the next gave its address to the proxy's `listen`. Both exited with 0, and fetches at 127.0.0.1 were never answered.

**Cause.** The supervisor stopped accepting from both of the port's sockets, and the agent took only one.

**Fix.** [A port has one socket again](widened-front-has-two-sockets.md). The same rule refuses to widen a `listen` that has a front's socket, which the successor could not have bound once the agent had left.

**Cost.** As there.

**Test.** The test there, and `HandoverIT.aProxyThatHasTakenItsFrontsAddressIsNotWidenedByADrain`, seen failing.
