# A held table read failed where a plain one did not

**Found by** [the test that compares a hooked server with a plain one](../twins.md). When blocks became unreadable, a hooked DataNode failed up to 12 of 12 reads, against 6.

**Cause.** The hook held a read before the DataNode had opened its block. It also asked the dataset for the block's name, which takes the dataset's lock.

**Fix.** The hold begins once the DataNode has opened both files. The names come from its sender, and for a written block from the call that finished it.

**Cost.** The DataNode reads the head of the checksums before the agent hears of the read.

**Test.** `DataNodeIT.aHeldReadEndsThoughItsBlockHasGoneMeanwhile`.
