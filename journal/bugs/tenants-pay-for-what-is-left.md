# Tenants paid for deletions, and not for fetches beside running maps

**Found by** a model that tested the core.

**How it showed.** Of two equal tenants, one that deleted an unread shuffle every 10 s got 80 MB while the other got 778. One that fetched while its maps still ran got 672 MB against 178.

**Cause.** The planner charged each fall in a shuffle's remaining bytes. A deletion or an agent's restart looked like a fetch, and a new output hid one.

**Fix.** Each report of demand says what the agent has sent since its last, and only that is charged. The guess that cut down large falls is gone.

**Cost.** A field in each report. Agents of 0.3.0 lack it, so their bytes are free until they are upgraded.

**Test.** `TenantsTest.aTenantPaysNothingForWhatItDeletesUnread`, `TenantsTest.aTenantPaysForWhatItFetchesWhileItsMapsWriteAsMuch` and `DemandTest.onlyWhatThisAgentHasSentIsCharged`.
