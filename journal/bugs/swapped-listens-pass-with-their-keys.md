# Two `listen`s could change places if `port` and `agent_port` did too

**Found by** a test of the drain's checks, model-run.

**How it showed.** If the two servers were down or of one kind, the change was accepted, and running jobs then reached the other server.

**Cause.** [The check by the files](swapped-listens-pass-while-servers-are-down.md) let a service take a port if the new file gave it a claim to that port.

**Fix.** It needs that claim in the old file too. A service with the same server needs none.

One comparison of which server each known port reaches was considered in place of the separate checks, and not tried. Those also cover ports that no key names, the address within a port, and an agent that changes places with its server.

**Cost.** To exchange two ports on purpose takes two drains, by way of a third port.

**Test.** `SettingsChangeTest.listensDoNotChangePlacesThoughTheirKeysDo`, with two rows seen failing.
