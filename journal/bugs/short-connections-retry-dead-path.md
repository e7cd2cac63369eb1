# Each short connection found a dead path for itself

**Found by** a model that tested steering, from reading. In a test, 100 connections in a row each stalled on one dead mark. Hadoop's connections are that short.

**Cause.** Only the connection that had stalled kept away from its mark.

**Fix.** Connections to one rack also share a wait, which doubles in the same way. It takes no mark off a connection that has one, and ends when any of them gets bytes through with it.

**Cost.** One dead host can keep new connections to its rack from a mark for 250 ms, or longer while nothing else tries that mark.

**Test.** `SocketMarksTest.shortConnectionsLearnOfADeadPathFromEachOther`. It was not shown with real Hadoop.
