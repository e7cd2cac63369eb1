# A drain took a mistyped disk

**Found by** a model-run test of the supervisor, as a lead. The test below confirmed it.

**How it showed.** The drain exited with 0, and the new agent watched a directory that was not there in place of the real one.

**Cause.** An agent accepts a missing directory, since the framework may make it later.

**Fix.** An operator's drain refuses a new directory that does not exist if one that does exist is dropped. Other starts accept it, since the fetches still succeed.

**Cost.** To move a disk by a drain, create its directory first.

**Test.** `SupervisorIT.aDrainGivesUpNoDiskForOneThatIsNotThere`, seen failing.
