# Going back from a widened front left it open, or its clients waiting

**Found by** the test of the supervisor's fixes, model-run. Its scripts were lost, so the cases were written again from their names.

**How it showed.** After `front` had been widened to `0.0.0.0`, a drain back to the earlier file exited with 0, and the proxy still served every address. Going back to 9b87c53a left reducers at the first address waiting through the supervisor's restart, and then reset them.

**Cause.** [The fix for widening](restart-cannot-remove-front.md) gave one port two sockets, and a supervisor keeps each for good. A supervisor of 9b87c53a inherits both and serves one. A narrower front was accepted, though it could never take effect.

**Fix.** Widening is undone, and a port has one socket again. The verdict refuses a new `front` or `listen` that a front of the supervisor keeps from being bound, and says to stop the supervisor and start it. It goes by the sockets and not by the last settings, so that such a start takes the file. A supervisor that inherits such a socket serves the last settings' front, so a restart refuses the file too, and no client.

**Cost.** Widening and narrowing take a stop and a start. Under systemd a restart used to do, though in 9b87c53a it closed the front's socket first.

**Test.** `HandoverIT.aFrontIsWidenedOrNarrowedOnlyByAStopAndAStart`, seen failing both ways. It replaces `aFrontIsWidenedAcrossARestartAndRefusesNobody`, and still lets the restart refuse nobody.
A second, model-run reading found it as strict for the new rule.
