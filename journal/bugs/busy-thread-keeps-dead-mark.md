# A busy thread kept a dead path's mark

**Found by** a model that tested steering. A mark stayed for seconds after the agent had ordered it off.

**Cause.** Every order waited for the connection's thread, which may spend that long in `sendfile`. Only a lapse of the hook's own lease took marks off from another thread.

**Fix.** An order of 0 takes the mark off at once, from the thread that reads orders, and cancels an order that still waits.

**Test.** `GateTest.anOrderTakesAMarkOffEvenWhileTheConnectionsThreadIsStuck`.
