# Marks came and went under a lease that held

**Found by** a model that tested the fixes to marks.

**How it showed.** With 55 ms to the controller and back, a busy connection changed its DSCP about 75 times in 10 s. Before [expiry](../expiring-marks.md), that began at 60 to 70 ms.

**Cause.** Marks ran out just before each renewal, and returned with no dwell.

**Fix.** A mark that runs out twice within 8 s stays off a busy connection for 6 s. The agent also notices when the kernel has ended one.

**Cost.** Hosts that are over about 50 ms from the leader and back are hardly steered.

**Test.** `SocketMarksTest.aMarkThatKeepsRunningOutMovesABusyConnectionOnlyEveryTwoSecondsOnAverage`.
