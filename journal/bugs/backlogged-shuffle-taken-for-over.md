# A backlogged disk's rate halved after a minute

**Found by** a model that tested the changes to holds.

**How it showed.** A disk of 40 MB/s had 85 s of fetches. A minute after the last request it fell from 38 to about 20 MB/s, and the stage took 107 s.

**Cause.** A shuffle that nothing had asked for in 60 s was taken to be over, though its reducers were only waiting for their held fetches. It was no longer read in runs, so the server read each block in small pieces.

**Fix.** A shuffle with open fetches is kept until the last limit on holds. A fetch that is open for longer has a stopped reader, which must not keep the shuffle's memory. The same disk then kept 35 to 37 MB/s.

**Tests.** `SwampedDiskTest.aBacklogIsStillReadInRunsAMinuteAfterTheLastRequest`, seen failing, and `aStoppedReaderDoesNotKeepItsShufflesMemoryForGood`.
