# A job that YARN had failed or killed could count as finished

**Found by** a model that read the code.

**How it showed.** It was not seen on a cluster. A listing with the state `KILLED` and the final status `SUCCEEDED` gave a sound run.

**Cause.** Only `finalStatus` was read, which is what the application says of itself.

**Fix.** Either field makes the run a failed one.

**Cost.** None.

**Test.** `JobSourceTest.aJobThatYarnFailedOrKilledHasFailedWhateverItSaidOfItself`.
