# What became of the weakened promises and tests

By release 0.3.0, each of these had been eased, unless its row says otherwise. [The known issues](../docs/known-issues.md) say what a user would see of the open ones.

| Promise or test | Outcome |
|---|---|
| Held requests may outlast 200 ms behind a disk (8073e28c) | **Open.** A thread now turns to its other connections after 10 ms, but [still waits for one read](what-the-hook-still-waits-for.md) |
| A set `streams_per_disk` may be exceeded (893bf7ab) | **Open.** It [conflicts](loosened-scheduler-tests.md) with the promise that a stopped reader locks no disk. Nothing was built |
| A machine whose memory goes back may lose transfers (893bf7ab) | **Open.** [No design can keep](roll-call.md#what-no-design-can-reach) what no survivor knows. Agents put them back, and the loss is reported |
| The minute leaves out three kinds of time (893bf7ab, 7fe3545a) | [Restored](holds-of-a-minute.md) for the network's time, and **open** in about one random night of 2,000, whose disk stops for most of it. Time behind a disk with over a minute of work is still left out |
| A shut-out may be lost with the log (3c46de92) | Restored once a host that had heard of it asks the leader. [**Open** until then](giving-back-the-roster.md#what-no-design-mends) |
| A planner is slow only one interval later (7281ef55) | [Restored](bugs/long-round-keeps-leases.md) |
| The lab allows marks 1 s, and exempts packets from epochs (36d31f48) | [Both restored](promises-of-fallback.md) |
| "Foreflow's nodes" in place of "machines" (2285147f) | Restored in [the guarantees](../docs/guarantees.md). [Marks now expire](expiring-marks.md) when a server stops |
| `RandomNightsTest`, `HoldAudit` | [Restored](holds-of-a-minute.md), and nights with faults are audited. Slow links excuse nothing. The long sweep, which had come to tolerate 1% of its nights, tolerates none and is **open** |
| `OneHotDiskTest` | [Restored](loosened-scheduler-tests.md) with 20 and 16 MB |
| `QuietConnectionsTest` | [Restored](bugs/long-block-waits-behind-urgent-job.md) to 6 s. Several long blocks at once are **open** |
| `KernelQueueTest` | [Restored](loosened-scheduler-tests.md) to 48 MB |
| `DiskScansTest`, `DataNodeTest` | These were eased after 0.3.0. [Their earlier forms are back](loosened-scheduler-tests.md), and five are **open** |
| `PlantedDelayTest` | Replaced by one as strict. The figure is a lower bound, which shows that the benchmark counts a planted round trip of 30 ms. Outputs are now announced before their reducers start, so an acknowledgement takes one trip. 60 would demand a slower product |
| `SavingsTest` | As strict: it compares the printed range exactly, as before. The estimate is **open.** It [missed the factor of 2](what-was-saved.md) in three of four runs, so `night` prints a range only where the clock bears it out |
| `CrowdIT`, and the test that `observe` changes nothing | Ported to the hook (af31cf15). `CrowdIT` is `long`, and the other is `FetchesIT.observingChangesNothingAndStillCounts` |
| `bench storm` (288ea340) | Restored: reducers start with the storm. With 240 hosts and 40,000 fetches on four cores of a busy machine, the median went from 41 and 42 ms to 51 and 59. So figures that were measured with the lead of 300 ms are probably too low |
| The judge of `experiments/closing-check` | [Read and made stricter](second-reading-of-tests.md#the-closing-checks-judge). **Open** for holds whose disk its witnesses cannot tell |
