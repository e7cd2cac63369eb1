# A follower's answers hid a silent relay

**Found by** a model that tested the core.

**How it showed.** After a controller's restart, agents needed 1.2 to 1.7 s to leave a paused relay.

**Cause.** The restarted controller's connection went through the other relay, and its answers counted as signs of life.

**Fix.** Only what comes through the session's own relay counts, and only that relay's connections try the standby.

**Cost.** None known.

**Test.** `RelayTest.aSilentRelayCostsUnderASecondWhileAFollowerIsHeardThroughTheOther`.
