# A resting agent did not count fetches whose files were deleted at once

**Found by** `PassingFaultsIT`, in a run of all the tests. It was never released. For a minute no fetch counted as managed on any host.

**Cause,** from reading. [A hook that holds nothing](../an-agent-at-rest.md) gathered its events for 20 ms. The test deletes each output as soon as it has been fetched, so the agent heard of a call only once its files had gone.

**Fix.** A quiet server tells of each call at once, whether or not it holds it. A busy one still gathers them. A model that read this found that the longer tick of a rest made 75 answers a second count as busy, so they are now counted by time.

**Cost.** A quiet server's requests wake the agent again, though with no round trip. That was not measured.

**Test.** That test, unchanged, and `HooksTest.aQuietServerThatHoldsNothingStillTellsOfEachCallBeforeItsFilesCanBeDeleted`.
