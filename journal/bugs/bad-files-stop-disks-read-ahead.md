# One job's bad files stopped reading ahead for the whole disk

**Found by** a model that tested the agent under stress.

**How it showed.** Beside a job with empty data files, a healthy job had 1 MB of 600 read ahead, and took five times as long.

**Cause.** Any load that failed stopped all of its disk's loads until the next second.

**Fix.** Only that file is left to its server, for a second or two. A load that never ends still stops its disk's, since the disk may be hung.

**Cost.** A disk that fails every read is tried once for each file, and not once in all.

**Test.** `PageCachePathTest.filesThatCannotBeLoadedCostNoOtherJobItsRuns`.
