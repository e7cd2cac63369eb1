# A held Hadoop fetch gets no sign of life while its disk stalls

**Found by** a model that tested [the fix for broken connections](broken-hold-blames-every-map.md). During a stall of 30 s, 24 held fetches heard nothing, where 0.3.0 gave each a byte every 4 s. None failed at the default timeout. A plain server would be silent too.

**Cause.** Since that fix, the signs of life are the block's first bytes, which come from that disk.

**Fix.** None. That fix stays, since the bug before it failed jobs with default settings. Chunked encoding mended both, but [can run a Tez task out of memory](../chunked-signs-of-life.md). It is a [known issue](../../docs/known-issues.md).

The clients leave no third way. Both blame every remaining map unless they have read a whole header, and only the block's bytes can follow one.
So a reducer either waits where a broken connection blames many maps, or its next byte needs the disk, or the transport must have padding, as chunks do.

**Test.** `GateTest.aHeldMapGetsASignOfLifeWhileItsDiskStalls`, which is expected to fail.
