# A failed read-ahead slowed later reads

**Found by** [the comparison of hooked and plain servers](../twins.md). After a disk had failed its reads for a second, the hooked ShuffleHandler's slowest fetch took 2.1 to 5.9 s, and the plain one's 1.2 to 1.8.

**Cause.** Linux keeps the pages of a read-ahead that failed, and later reads them one at a time. On a spindle, 32 MB of such pages took 20 and 22 s to read, and 0.25 and 0.27 s if they had been dropped first.

**Fix.** The agent drops the range of a load that it sees fail. It does not wait for a table's runs that take no turn, so up to 4 MB of such pages can stay for each read.

**Test.** `TwinsIT.faultsOfASpinningDisk` plays the fault. Its reads are too small for the delay to have reached its limit of 5 s, so no test failed for this.
