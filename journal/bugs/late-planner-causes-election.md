# A late planner caused a second election

**Found by** a model that measured [large failovers](../cheaper-leases.md).

**How it showed.** A new leader's planner fell behind, and another election followed. With 10,000 hosts, office went from replica to replica.

**Cause.** A leader renews no lease while its planner is late, and the watchdog took a second of that for a stall. It handed over 2 s later, to an heir with the same load and every agent's join as well. This cause was shown in simulation. The large runs were not repeated.

**Fix.** A planner that is late but working only counts as missing leases, for which a leader has 10 s. A stuck one still costs office after 3 s.

**Cost.** A leader whose planner never catches up gives way after 13 s in place of 3. Hosts use default routing meanwhile.

**Test.** `UselessLeaderTest.officeStaysWhileAPlannerWorksOffSecondsOfBacklog` and `givesWayWhenItsPlannerNeverCatchesUp`.
