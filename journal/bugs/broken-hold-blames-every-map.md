# A connection that broke during a hold blamed every map

**Found by** a model that tested Hadoop's connector. After a NodeManager's restart, each of Tez's reducers blamed 12 to 14 maps and died, where plain Tez's blamed one. The fourth restart failed the job.

**Cause.** The hook held each map's header with its block, so that the header's bytes could be signs of life. A fetcher that fails inside a header blames all the maps that are left.

**Fix.** The header goes at once. After 3 s, a thread of the hook's reads the block's first 400 bytes, which are sent one at a time. They also outlast the longest hold, where a header's ran out at 160 s.

**Cost.** A block that is held for over 3 s takes one more seek, and one of its disk's 16 threads meanwhile. Its first sign of life is late if that read takes over a second.
A reducer reserves the block's memory while it waits, as it does for a plain server's disk.

| Rejected on paper | Why |
|---|---|
| Chunked encoding, with a chunk's leading zeros as signs of life | It needs no disk, but changes every reply on the wire. Java's client also takes a chunk's size as an `int`, so blocks over 2 GB would have to be cut up |
| Keeping back the end of the block before | A request's first map has none, and waits longest |
| No sign of life | A job with a timeout under 170 s would fail |

**Tests.** `HadoopIT.aKeptConnectionsHeldReplyWaitsInsideItsBlockWhichTrickles`, `OpenBlocksTest` and `GateTest.aHeldMapsHeaderGoesAtOnceAndItsBlockTricklesUntilTheLimit`.
