# A `runs.txt` from a leader of 9b87c53a was unreadable if an order listed starts

**Found by** the test of the controller's fixes, model-run.

**How it showed.** Over 100 runs dated ahead were forgotten, and a controller of 9b87c53a then led and saved the runs. The restore gave none: "Expected identifier. Found '}'".

**Cause.** That release does not know the [list of starts](restore-revives-many-runs-dated-ahead.md), which was packed. Protobuf prints unknown bytes as `3: {` and several lines
if they happen to parse as a message. The reader skipped only the first line. Either way the starts were lost, so the forgotten runs came back.

**Fix.** The reader skips the whole block. The list is no longer packed, so that release prints each start as a number, which the reader takes.

**Cost.** One more byte for each start. Both encodings are read from the log. An order that was stored packed still loses its starts in such a file.

**Test.** In `JobSourceTest`, both seen failing: `anOrderKeepsTheStartsThatItsLeaderKnewOnlyByNumber` and `unknownBytesAreSkippedWhateverTheyLookLike`.
