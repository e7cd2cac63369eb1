# The text of a failure counted as a block that was sent

It came with e610181d, which set aside retries for a missing file unless the service had sent some of its shuffle.

**Found by** a test of that commit on Spark's real service, model-run. Its script was lost, so the case was rebuilt from the code.

**How it showed.** A shuffle was deleted while no agent ran. The service failed one fetch of it, whose index it had not cached. Retries for another of its blocks then closed the shared connection,
and 9 of 77 live fetches failed for good. Without the first fetch, 0 of 106 did.

**Cause.** The agent took any bytes after a reply's head for a block's, and a failure has its message there.

**Fix.** None of its own. The commit is [undone](live-fetch-set-aside-after-restart.md), since it also held live blocks. So these retries reach the service whether or not a failure came first,
which is [the earlier bug's remainder](restart-forgets-deleted-shuffle.md), and a known issue.

**Test.** `SparkAdapterTest.suspectsAnEarlierDeletionWithoutALogToo` is expected to fail.
