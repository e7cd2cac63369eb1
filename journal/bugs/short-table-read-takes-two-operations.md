# A short table read took two operations

**Found by** a model that measured [the DataNode's new hook](../hook-touches-no-block.md) against 0.3.0.

**Cause.** The agent read a short range's first two pages to learn whether it could drop the rest, so that pages left from earlier reads would not cut it.

**Fix.** It asks Linux where that tells. Elsewhere it reads the range whole, and looks first only for 32 cold reads after one that was cut.

These are a spindle's operations and seeks, in one run each. Eight clients read 16 cold blocks of 24 MB from a real DataNode, and the agent ran as another user.

| Reads | 0.3.0 | Before | After |
|---|---|---|---|
| 160 of 300 kB | 176, 169 | 353, 190 | 191, 186 |
| 80 of 2 MB | 336, 97 | 353, 115 | 352, 111 |
| 32 of 10 MB | 656, 57 | 679, 100 | 672, 97 |
| 16 footers | 32, 25 | 48, 44 | 48, 44 |

What is left is one operation for each block, as [the DataNode opens it first](held-read-opens-block-late.md), and one seek for each long read, whose first 2 MB take no turn.
Sparing that seek needs a way to learn that a block is cold without reading it, or a cached read would wait for the disk. Linux tells only the file's owner, and [the DataNode's way of asking](hung-disk-freezes-datanode.md) can stop its JVM.
A read with `RWF_NOWAIT` was tried. On Linux 7.3 it reports a missing page, but also sends the disk to it.

Later the hook [told the agent before the DataNode reads the checksums](../what-scans-wait-for.md), and a cold footer came to stand for its block. The seek remains for a long read that follows no footer or other short read.

**Tests.** `DiskScansTest.aColdLongReadTakesTheHeadOnlyInItsTurn`, four of `DiskScansTest.WithNoFirstStep` and `DataNodeTest.firstStepOfColdReadWaitsForPendingWrites` are expected to fail. The last five are as strict as in 0.3.0.
The fix has `BlockPagesTest.whereLinuxDoesNotTellAShortRangeIsLookedAtOnlyOnceOneWasCut` and `thePagesThatAnEarlierReadLeftBehindDoNotCutALoadIntoShortReads`.
