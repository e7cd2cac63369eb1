# A late mount had a good key replaced by a refused one

**Found by** a model that tested the core.

**How it showed.** An agent started with a shut-out key from beneath its `state`'s mount point. After the mount, it wrote that over the listed key.

**Cause.** It judged its key by the roster that lay beside it, which was as stale.

**Fix.** It writes a key back only if a leader has taken that key from this process, and has not refused it since.

**Cost.** With no leader in reach, the disk's key is the one that stays.

**Test.** `EarlierKeysTest.aRefusedKeyBeneathALateMountDoesNotReplaceTheListedOne`.
