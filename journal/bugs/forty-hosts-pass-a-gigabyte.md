# The leader of 40 hosts passes 1 GB

**Found by** a model that tested the core.

**How it showed.** With 4.8 million live transfers, the leader of 0.3.0 took 1.2 to 1.7 GB, with 237 MB live in its heap.

**Cause.** By reading: `HeapGrowth` commits three times a measure that includes garbage, and the heap never shrinks.

**Fix.** [A passing peak no longer grows the heap](restore-swells-controller.md), but this was not run again, and 153,000 restored runs took 2.2 GB. It stays a [known issue](../../docs/known-issues.md).

**Test.** None yet.
