# Slow readers kept fast ones from an idle disk

**Found by** a model that tested the agent under stress.

**How it showed.** Sixty reducers took long blocks at 5 MB/s. A fast one needed up to a minute for 100 MB, with the disk idle.

**Cause.** Once windows had taken the memory, further readers became streams and filled the gate. Each rule that frees a place covered one cause: readers under 4 MB/s, or a more urgent job.

**Fix.** `Idleness` asks whether the disk works, and not why it is full. Two seconds under a quarter of its time let every waiting fetch go. If those readers speed up, they are read in runs.
Letting them go with `read_ahead: false` too left a disk at 40 MB/s after a network had recovered (`DiskGateTest`), so there the disk must read nothing.

**Cost.** With under 1.5 MB of memory for each, slow readers that all speed up slow the disk as they would without Foreflow.

**Test.** `PageCachePathTest.noFetchWaitsAtAnIdleDiskHoweverManyReadersAreSlow`. The case now takes 1.5 s.
