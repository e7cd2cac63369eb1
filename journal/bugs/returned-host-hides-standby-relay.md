# Agents took a silent relay for its own standby

**Found by** a model that tested the core.

**How it showed.** After a rack's first host came back from retirement, agents needed 4 s to leave a paused relay.

**Cause.** A new list of relays made the order of ways start at its first, whichever was in use.

**Fix.** The order starts at the relay in use.

**Cost.** None known.

**Test.** `RelayTest.aSilentRelayCostsUnderASecondAfterItHasChangedPlacesInTheList`.
