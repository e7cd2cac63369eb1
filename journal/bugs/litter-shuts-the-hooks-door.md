# Another user's litter shut the hooks' door

**Found by** a model that tested the agent. With 5,000 directories among the knocks, a restarted service was never heard.

**Cause.** Each look took the first 4,096 entries, and the agent cannot delete a directory that is not empty. Likewise, the first four users could take all 512 places for hooks.

**Fix.** A look goes through every entry. After a long one, the door leaves out one look for each 8,192 entries. When the places are all taken, the user with the most gives one up to a user with fewer.

The cost: a million entries delay a new hook by 30 s.

**Tests.** `HookDoorTest.whatTheAgentCannotDeleteHidesNoKnock` and `PlacesTest`.
