# Agents take a silent relay for its own standby

**Found by** a model that tested the core.

**How it showed.** After a rack's first host came back from retirement, agents needed 4 s to leave a paused relay.

**Cause.** By reading: a new list of relays is tried from its first, whichever is in use, so the next can be the silent one.

**Fix.** None yet. It is a [known issue](../../docs/known-issues.md).

**Test.** None yet.
