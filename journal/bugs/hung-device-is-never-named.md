# A hung block device was named by neither the log nor `doctor`

**Found by** the test of the supervisor, disks, drain and upgrades, model-run. `doctor` said that the disk can be read.

**Cause.** Both asked about a directory, which the kernel answers from its caches.

**Fix.** Both now wait while the device has requests in flight and completes none, by its counters under `/sys`. That costs the disk no
read. A device that nobody is using is not found hung until somebody does. `doctor` also writes its trial file through to the device.

**Test.** `BlockDeviceTest`.

## `doctor` was slow to give up

Its case later failed four times in a row, since `doctor` had said nothing after 15 s. High load was the first guess, and wrong. The waiting thread looked at the counters
every 50 ms, and `DiskAccess` starts its limit anew for a thread that has used 100 ms of processor time. That is the likely cause, though the thread's time was not measured.
`doctor` now looks every 500 ms. It took 7.4 s where it had taken 11 s or more, and the case passed three times of three. A busy device can cost it half a second. No unit test shows this.
