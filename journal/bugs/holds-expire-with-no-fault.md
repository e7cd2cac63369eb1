# Holds reached their deadline in a simulated night with no fault

**Found by** the long test of random nights, model-run.

**How it showed.** In seed 641177411905, one of 2,000 new nights, 22 holds expired. No job failed, and no fetch timed out. The night has Hadoop's fetcher, 12 MB for each agent, and a job whose one map writes 26 GB for 235 reducers.

**Cause.** The test was wrong. It sizes a job by all of the cluster's disks, but a job of one map has one. That disk had 191 s of work at its best rate, all asked for in
the night's first 56 s, and a Hadoop fetch is let go after 160 s so that it does not time out. When the first hold expired, at 191 s, the disk had given 26.1 GB and had idled
for 1.9 s with work waiting. `local` holds fetches there until the last limit of 170 s.

**Fix.** None in the product: this is [Hadoop's documented limit](../../docs/internals/hadoop.md#limits). The test allows an expired hold only on a Hadoop night on which one disk or link
has over 160 s of work, and then plays that night again with half of its bytes, and checks everything again. Two more such nights were found among the heavy ones of about
200,000 seeds, with 183 s and 220 s of work. A night with a little under 160 s could expire a hold for the same reason, but none did.
A Spark night has no such excuse, and [one that failed](runs-hold-fetches-past-deadline.md) was a bug.

**Cost.** None.

**Test.** `RandomNightsTest.aNightWhoseMapWritesTensOfGigabytesKeepsEveryPromise`.
A second, model-run reading found the excuse sound but too wide, since it also covered the fixed nights that pass without it, and kept it for this seed and for new nights alone.

**Later.** No night is excused or replayed any more. [Each hold is judged](../quiet-connections.md#what-cannot-be-had) by the work that waited at its disk.
