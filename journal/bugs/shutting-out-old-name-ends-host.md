# Shutting out a passing name ended a serving host

**Found by** a model that tested the fixes to joining.

**How it showed.** A host once booted as `localhost`, and then served as `worker1` again. `hosts --shut-out localhost` barred `worker1`'s key, and did not say so.

**Cause.** [A shut-out took every other key at its address](shut-out-host-returns-by-old-name.md) for an earlier name's.

**Fix.** A serving host keeps its key if the leader has heard it more lately than the name that is shut out. The command names every other host whose key it has barred. It also no longer calls a name unlisted whose number has gone to another.

**Cost.** A new leader has heard nobody, so it spares such a host only from its next question on, which takes seconds.

**Test.** `EarlierKeysTest.aShutOutSparesOnlyANameThatTheMachineHasServedUnderSince` and `JoiningAgainIT.aShutOutNamesTheOtherHostsWhoseKeysItEnds`.
