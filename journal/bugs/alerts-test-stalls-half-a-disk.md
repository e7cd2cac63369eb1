# `AlertsIT` stalled a disk for its server, but not for its agent

**Found by** a model that ran the long suites.

**How it showed.** `ForeflowLongHold` never fired, in three runs of three. In the last, the longest hold was 59.1 s, and the agent had read 93 MB ahead from the stalled disk.

**Cause.** The test's agents read ahead from memory, past the emulated disk. So every held block was cached, and such a fetch [goes at 59 s](../holds-of-a-minute.md).
On four cores, Spark's executors could also leave the agent short of cores just as the requests came, and it then holds nothing.

**Fix.** The test's agents read ahead through the emulated disks, and its executors have a lower priority. The rules, the load and the assertions are as before.

**Test.** `AlertsIT`.
