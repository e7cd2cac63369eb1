# One hung disk froze a whole DataNode

**Found by** a model that tested Hadoop's connectors. Cached reads from the healthy disk took up to 20 s of a 20 s hang, in `observe` too.

**Cause.** The hook mapped each block to ask whether it was cached. Mapping sets the time of access, and waits for the disk under the lock on the process's memory.
[The agent once did the same](spill-on-hung-disk-stops-agent.md). The hook also followed links and asked for sizes on the DataNode's threads, and before a written block's last acknowledgement.

It found the files by `getBlockLocalPathInfo`, which raises the generation stamp of the block that it is given to the replica's. For a read, Hadoop's sender does that anyway.
For a written block it could have changed what the DataNode reported, had a recovery ended just then. That was read in Hadoop's source, and not seen.

**Fix.** [The hook touches no file](../hook-touches-no-block.md), and passes Hadoop no object of Hadoop's to change.

**Tests.** `DataNodeIT.theHookHasNoCodeThatCouldLookAtABlocksFile`, and `DataNodeTest` for the agent's half.
