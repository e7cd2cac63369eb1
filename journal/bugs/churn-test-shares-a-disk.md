# `ChurnTest` failed when others wrote to its disk

**Found by** models that ran the tests on a busy machine.

**How it showed.** Leases lapsed, even on four cores of its own.

**Cause.** Its three replicas synced to the machine's one disk. On those cores it passed twice, with syncs of at most 26 ms. Beside a `dd`, syncs took up to 203 ms and leases lapsed, as they must.

**Fix.** The replicas keep their logs in memory. The load and the assertions are as before.

**Cost.** None.

**Test.** `ChurnIT`, beside that `dd`. It still needs cores of its own, and so is tagged `timed`.
