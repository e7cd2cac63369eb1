# A follower's answers hide a silent relay

**Found by** a model that tested the core.

**How it showed.** After a controller's restart, agents needed 1.2 to 1.7 s to leave a paused relay, in place of 0.55.

**Cause.** The restarted controller's connection goes through the other relay, and its answers count as signs of life.

**Fix.** None yet. It is a [known issue](../../docs/known-issues.md).

**Test.** None yet.
