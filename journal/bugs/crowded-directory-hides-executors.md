# A crowded directory hid executors

**Found by** a model that read the code.

**How it showed.** Among 12,000 other entries, a search found only some of twelve executors' directories and logs.

**Cause.** A search saw a directory's first 4,096 entries.

**Fix.** It goes through all entries, and bounds only what it keeps.

**Cost.** A search of such a directory takes longer. No request waits for it beyond 200 ms.

**Test.** `SparkAdapterTest.findsExecutorsInACrowdedDirectory`.
