# Tests failed on an agent's first status under load

**Found by** CI.

**How it showed.** `HungDiskIT` failed in two of two crowded runs, and `AgentCommandIT` in one, with "the node does not answer". Alone, `HungDiskIT` passed, and its agent's loop did not wait for the disk.

**Cause.** Each failure was the first request for that agent's status. The likely cause, not proven, is that loading its classes outlasts the port's limit.

**Fix.** The status server no longer counts its own work against that limit (2929ccae). A wait in the tests was tried first, and has been removed, since it also hid a successor that stalled beside a hung disk.

**Cost.** None.

**Test.** Those two, and `StatusServerTest.aServersOwnWorkIsNotHeldAgainstItsNode`.
