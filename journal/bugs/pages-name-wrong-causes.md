# The lab's report blamed the wrong link or disk

**Found by** a model that tested the pages in Chromium.

**How it showed.** One weak disk of 480 made a night eight times longer, and the report named another host. Full uplinks at 10% of their rate were drawn as healthy, a link that two events had halved as down, and a dead spine as idle. Where one host's link took 37 s of 39, the advice was shorter jobs. A run that warned of a slow machine had a page that denied it. At 1280 px the last timeline was cut off, and sorting scrolled the table back.

**Cause.** Rows were matched to events by their names, which the emulator and the simulator spelt differently. Events were added, not multiplied, and faults of switches were left out. Large clusters were averaged by host or rack, and hosts' links were not recorded. A chain's floor includes its jobs' transfers, so it always outranked the link's. The simulator also counted other traffic twice: as use, and as lost capacity.

**Fix.** Both record every link and disk, as a `Part`. `Condition` works out what the events left of each. Nothing is averaged: a heat map keeps its 256 busiest rows. A disk that seeks counts as busy. The gain from a better schedule is limited by the rates that the events left. Directions are "inbound" and "outbound", and the report names every part as events do.

**Cost.** The simulator keeps 2 kB for each disk, and 1 kB for each direction of a link. The live page still calls the lab's hosts `h0`, `h1` and so on.

**Tests.** `PlantedBottleneckTest` plants one of eight kinds of bottleneck in each of 72 seeded nights. Also `FabricAdminTest`, `ComparisonTest` and `ReportPageIT`.
