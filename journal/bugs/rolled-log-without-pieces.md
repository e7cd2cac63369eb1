# A rolled log with no piece was skipped in silence

**Found by** a model that read the code.

**How it showed.** `import` and `estimate` left its application out of the night, with no warning.

**Cause.** Logs were found by their pieces, and the directory had at most its `appstatus_` file.

**Fix.** An `eventlog_v2_` directory with no piece counts as a log that cannot be read, and is named.

**Cost.** None.

**Test.** `EstimateTest.namesARolledLogThatHasLostAllItsPieces`.
