# A change of `front` did not go well with a restart of the supervisor

**Found by** a test of [the checks of listening addresses](drain-takes-mixed-up-listens.md), model-run.

**How it showed.** Outside systemd, a file that gave the front's port to the proxy's `listen` was refused after a restart, as if another program had that port. Widening `front` to `0.0.0.0` refused 47 of 224 connections, over 2.3 s. A stop and a start takes either change.

**Cause.** A supervisor keeps a front for good. A new one takes the adopted agent's front, and it tries the file's while that agent still holds the old socket. Without `state` the first began with 45574e77, which gave such a supervisor last settings.

**Fix.** If the front is removed and the proxy's `listen` takes its address, the agent gets the front's own socket, and the supervisor stops accepting from it. It accepts again if the settings go back. The successor asks first, since an earlier supervisor would go on accepting. That also works by a drain. A wildcard was at first bound beside the sockets that it covers, which [was undone](widened-front-has-two-sockets.md): widening is refused.

Leaving the old front unserved from the restart on was rejected, since its reducers would wait for the whole drain, or for ever if that were called off.

**Cost.** A removed front whose address nothing takes is still served, until the restart after. Widening or narrowing a front needs a stop and a start.

**Test.** `HandoverIT.aFrontCanBeRemovedAcrossARestart`, seen failing. `FrontKeeperTest.leavesTheClientsOfARemovedFrontToAnAgentThatListensThereAndTakesThemBack` fails if the front goes on accepting.
