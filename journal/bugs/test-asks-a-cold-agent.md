# Tests failed on an agent's first status under load

**Found by** CI.

**How it showed.** `HungDiskIT` failed in two of two crowded runs, and `AgentCommandIT` in one, with "the node does not answer". Alone, `HungDiskIT` passed, and its agent's loop did not wait for the disk.

**Cause.** Each failure was the first request for that agent's status. The likely cause, not proven, is that loading its classes outlasts the port's limit.

**Fix.** The tests' start of an agent waits for that first answer, before any fault. No assertion has changed. Nobody else has read this change yet.

**Cost.** None.

**Test.** Those two.
