# A retired host's connections stayed marked

**Found by** a model that tested steering. A connection kept its mark after its host was retired in the topology.

**Cause.** The agent looked up a client's host only when it connected.

**Fix.** Each renewal of a mark looks again, at both ends.

**Cost.** One lookup every 25 ms for each marked connection.

**Test.** `HookedMarksTest.aMarkComesOffWhenEitherHostRetires`.
