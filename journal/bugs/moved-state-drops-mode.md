# Moving `state` dropped the operator's mode

**Found by** a model-run test of the supervisor, as a lead. The test below confirmed it.

**How it showed.** An agent in `pass-through` came back `active` once `state` named another directory.

**Cause.** The mode was read only from the new directory.

**Fix.** An agent whose `state` differs from the last settings' copies the mode as it takes over, unless the new directory has one. Overwriting was written first, and dropped: a directory that was copied whole holds old last settings, which would have brought back an old mode at the supervisor's next restart.

**Cost.** That one start writes a file while clients wait. If a disk fails or hangs, it gives up within a few seconds, and logs that the mode was not copied.

**Test.** `SupervisorIT.theSavedModeMovesToAStateThatHasNone`, whose first half was seen failing.
