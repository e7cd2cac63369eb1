# Keeping a new output cached read it back, and held other jobs' fetches

**Found by** a model that tested the agent under stress.

**How it showed.** A map committed 1.2 GB that had already left the page cache. The agent read all of it back, and held another job's cached 20 kB for those 19.5 s.

**Cause.** Making a head active read whatever was missing of it. That ran on the thread which also ends the loads that find their pages cached.

**Fix.** A head is made active 1 MB at a time. The agent gives up once 1 MB was missing, or after half a second. Cached loads end on a thread of their own.

**Cost.** One more thread for each disk, which ends after an idle minute.

**Test.** `PageCacheTest.aHeadThatIsNoLongerCachedIsNotReadBack` and `DiskPagesTest.aLoadDoesNotWaitBehindIndexesOrHeads`.
