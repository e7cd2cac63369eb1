# Across machines, a storm can take twice the 50 ms that it should

**Found by** the storm benchmark on 63 shared virtual machines. It is open, and a matter of speed.

**How it shows.** For 400,000 transfers, the 99th percentile was 39, 117 and 77 ms when they came over 1 s, and 67, 80 and 90 ms when they came at one instant. Every transfer was acknowledged and placed.
[On one machine](k12-leases-lapse-with-no-fault.md) it is 42 to 47 ms in five runs of six.

**Cause.** For storms of one instant, [that network](../earlier-figures/storm-before-warm-failover.md#what-that-network-could-carry) needed about 56 ms. Why the others varied was not established.

**Test.** None, since it needs separate machines.
