# The storm benchmark's own stalls ended leases and made its tails

**Found by** the benchmark's published runs.

**How it showed.** On a busy night of 2,400 hosts, a storm was placed in 305 to 958 ms at the 99th percentile, and 12 to 5,723 leases lapsed with no fault. The report could not say whose lag that was.

**Cause.** For a night the load process ran ZGC. In traced runs, the storms that took 287 and 432 ms to hand over came within about a second of a cycle of that collector, and the late threads were busy on their cores.
Even without that, a thread needs some 40 ms to hand over a storm of one instant, because it does its agents' work in turn. One failover also hid the other storms in every percentile.

**Fix.** The load process uses G1 for a night too, collects between storms, and has 30 threads and not 24. The report gives the times before a fault apart, divides a fetch's wait at its handover,
counts the lapses that no fault explains, and calls a run not valid if the generator was ever over 50 ms late. The product was not changed. [The manual](../../docs/performance/storm.md) has the figures.

| Tried on an idle machine, with storms of one instant | Runs | The worst storm's handover, p99 in ms | Lapses before the kill |
|---|---|---|---|
| ZGC, with 12 to 24 threads | 4 | 54, 57, 287, 432 | 10, 0, 1,304, 645 |
| Shenandoah, with 15 threads | 1 | 144 | 0 |
| G1, with 24 threads | 8 | 38 to 58 | 0 in each |
| G1, with 30 | 2 | 37, 39 | 343 by the end of the first storm, and 0 |
| The same, collecting during the first 10 s too | 3 | 40 to 47 | 0 in each |

**What did not help.** A new leader throws away about 70 compiled methods. `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` cut that to under ten, but failovers took 406 to 456 ms against 424 to 504,
in three runs each, with no fewer lapses and 4% more of the leader's time. It was left out.

**Cost.** The load process takes 11 GB for a night of 2,400 hosts. Its pauses of some 20 ms between storms count in reducers' times.

**Test.** `StormReportTest`, and on an idle machine `LargeStormIT.aBusyNightsReducersArePlacedWithinFiftyMilliseconds`.
