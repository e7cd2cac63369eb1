# A full disk at a host's first start kept it out for good

**Found by** a model that tested the operator's tools.

**How it showed.** The agent exited with 2, and was not started again once the disk had room.

**Cause.** A failure to write was reported as bad settings, which the loop that waits to join did not catch. A controller that could not write its certificate did the same.

**Fix.** The host waits and logs why. The controller exits with 1.

**Cost.** None.

**Test.** `FaultyHostTest.aFirstStartOutlastsAnEmptyKeyAFailingScriptAndAFailingDisk` and `SigningTest`.
