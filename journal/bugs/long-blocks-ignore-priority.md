# Long blocks take the disk from a job with a higher priority

**Found by** a model that tested job rules. A job of priority 1 got 480 MB in blocks of 120 MB, while one of priority 9 got 400.

**Cause.** A long block is promised all of its runs once its fetch has gone. The blocks that began before the urgent job came, or went for a quiet connection, keep their part of the disk to their end.

**Open.** The hook holds requests and not answers. If the agent withheld the runs, the server would read on by itself in short reads, and the disk would seek more. A block that was slowed enough would also reach Spark's timeout. So nothing was built.
In simulation, four connections with blocks of 120 MB cost the urgent job 8 s of a disk of 40 MB/s. With blocks of 1 GB they cost it 112 s.

**Test.** `TiersTest.aJobWithAHigherPriorityGetsMostOfTheDiskBesideLongBlocksThatHaveBegun` is an expected failure.
