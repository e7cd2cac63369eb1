# Fifteen seconds of a read-only disk ended a controller for good

**Found by** a model that tested the core.

**How it showed.** Its restart exited with 2, which the unit never restarted.

**Cause.** Any error in opening or reading the directory counted as bad input. A failed read even advised emptying it.

**Fix.** Such an error exits with 1, and only damage gets that advice. Since other looks at the machine can end in a refusal too, the units now restart after any status, with no limit, and wait 5 s after a 2. The agent's unit also waits only 6 s at each stage for a process that a hung disk holds. The new lines have not been run under a real systemd.

**Cost.** A node with wrong settings is started again every few seconds until they are mended.

**Test.** `DiskStorageTest.aDirectoryThatCannotBeOpenedOrReadIsAFaultThatMayPass`, and `InstallFaultsIT` for the units.
