# Fetches that are never held shut out those that are

**Found by** a model that tested clients.

**How it showed.** Beside a Tez job with the asynchronous HTTP client, a Spark job needed 103 s for 16 MB. Without Foreflow it needed 2.5 s.

**Cause.** The hook may not hold that client's replies. They took every place at the disk's gate, and new ones kept coming, so no held fetch had a turn before the last limit.

**Fix.** Once a fetch that had no turn has overtaken a waiting one, such fetches take no places for two or three seconds. A crowd that an agent's restart or the last limit has let go overtakes nobody, and still keeps later fetches out.

**Cost.** Such a disk has the gate's usual reads on top of the unheld ones, under a set `streams_per_disk` too.

**Test.** `SwampedDiskTest.fetchesThatAreNeverHeldLeaveTurnsToThoseThatAre`.
