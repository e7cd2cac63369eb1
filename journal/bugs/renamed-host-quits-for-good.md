# A renamed host with a void token stopped for good

**Found by** a model that tested the fixes to joining.

**How it showed.** A running host got a new address and name. Its agent exited, and then waited to join, with no scheduling and no status port. 0.3.0 does not have this.

**Cause.** [The fix for renamed copies](original-waits-for-departed-clone.md) checked only that the token had not expired.

**Fix.** The running agent first joins under the new name, and restarts only once a leader has taken that.

**Cost.** A host that cannot join logs one error, and tries again at each question.

**Test.** `FaultyHostTest.aRenamedMachineRestartsOnlyIfItHasMovedAndCouldJoinAgain`.
