# `import` said nothing of a dangling link, or of a gap in a dated log

**Found by** the test of the operator's tools, model-run.

**How it showed.** An application whose log was a dangling link was missing. A Databricks log without its middle piece gave two of three
shuffles. Neither had a warning. One directory that could not be read refused the whole history.

**Cause.** The listing kept only regular files, and ended at its first failure. Only pieces' names were checked for gaps, and dates show none.

**Fix.** The listing keeps what it cannot follow, so reading it fails and it is left out with a warning. A gap in the `Rollover Number` of
the pieces' first events counts as a missing piece. Public parsers of these logs check the same field. No real log was tried.

The script that showed the gap wrote pieces without that first event, and nothing shows a gap in those. It was rerun with the event added.

**Cost.** None.

**Test.** `SparkFilesTest.aLinkThatCannotBeFollowedIsLeftOutWithAWarning` and `aDatedLogWithAGapIsRefused`. A link that loops stands in for
the unreadable directory, which root could read.
The script that showed the gap wrote pieces with no rollover number, and still fails. A copy whose pieces have it passes, and a second, model-run reading found it as strict.
