# A failing rack script got a live host retired

**Found by** a model that tested the operator's tools.

**How it showed.** An agent that restarted while the script failed held a lease, and was retired all the same, so `mode --all` missed it. A new host exited with 2.

**Cause.** A host asked the leader nothing until it had found its rack.

**Fix.** It [asks with the place that the roster has for it](full-state-ignores-shut-outs.md), and names the script in its log and status. A new host waits.

**Cost.** None.

**Test.** `FaultyHostTest.aHostWhoseRackScriptFailsKeepsItsPlaceAndHearsTheRoster`.
