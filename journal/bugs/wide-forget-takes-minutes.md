# A wide order to forget took minutes on a full store

**Found by** a model that tested the controller's records.

**How it showed.** With a full store in a heap of 768 MB, `jobs --forget` took 152 s, and no listing of jobs was stored meanwhile.

**Cause.** The leader decoded every run three times to work the order out, and once more to apply it. In a heap that full, each 48 MB of garbage waits for a collection. Listings waited for all four passes.

**Fix.** One pass works the order out, and listings are stored during it. These are three runs of each build in turn, on a busy machine, with 850,000 runs that all match and 510 MB in use.

| | Garbage, MB | Seconds |
|---|---|---|
| Working it out, before | 2,293 to 2,478 | 29, 80, 52 |
| Working it out, now | 855 | 9, 6, 17 |
| Applying it, which is unchanged | 1,676 to 1,735 | 15 to 28 |

**Limit.** Listings still wait while the order is applied. That time does not count towards a job's being missed.

**Test.** `FollowingSourcesTest.listingsAreStoredWhileAnOrderToForgetIsWorkedOut`. No test counts the passes.
