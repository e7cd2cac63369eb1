# A snapshot held up every commit

**Found by** a model that timed [a leader of 10,000 hosts](../the-leaders-limit.md).

**How it showed.** Now and then no report was acknowledged for 130 to 480 ms, while the leader's own threads ran. Leases end after 160.

**Cause.** The log's thread, which also completes commits, asked the ledger for a snapshot. It waited until the ledger had entered all that was posted, and had copied 10,000 books.
We inferred that from the code and from the ledger's long turns at those times, and took no stack.

**Fix.** The request takes its place among the posted entries, and whoever enters those makes the copy.

**Cost.** None.

**Test.** `LedgerTest.askingForASnapshotDoesNotWaitForPostedEntriesToBeEntered`.
