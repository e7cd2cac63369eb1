# A hung block device was named by neither the log nor `doctor`

**Found by** the test of the supervisor, disks, drain and upgrades, model-run. `doctor` said that the disk can be read.

**Cause.** Both asked about a directory, which the kernel answers from its caches.

**Fix.** Both now wait while the device has requests in flight and completes none, by its counters under `/sys`. That costs the disk no
read. A device that nobody is using is not found hung until somebody does. `doctor` also writes its trial file through to the device.

**Test.** `BlockDeviceTest`.

## `doctor` was slow to give up

Its case later failed four times in a row, since `doctor` had said nothing after 15 s. High load was the first guess, and wrong. The waiting thread looked at the counters
every 50 ms, and `DiskAccess` starts its limit anew for a thread that has used 100 ms of processor time. That is the likely cause, though the thread's time was not measured.
A first fix looked every 500 ms, which took 7.4 s where it had taken 11 s or more, but left the cause. `DiskAccess` now discounts what a thread has used whenever it finds it asleep,
and the looks are 50 ms apart again. Without that, `DiskAccessTest.givesUpAnAccessThatOnlyPolls` was never given up.
A second, model-run reading found that neither fix changed an earlier test's limits or assertions.
