# `import` passed over an empty piece of a rolled log

**Found by** the test of the fixes to `import`, model-run.

**How it showed.** A synthetic log whose middle piece had no bytes, as a copy to a full disk leaves it, gave two of its three shuffles, with no warning.

**Cause.** Only the pieces' names were checked for gaps.

**Fix.** An empty piece before the last counts as damage, as a missing one does.

**Cost.** None known.

**Test.** `SparkFilesTest.anEmptyPieceBeforeTheLastIsRefused`, seen failing.
