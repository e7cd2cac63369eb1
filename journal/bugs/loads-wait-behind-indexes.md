# Fetches waited while the agent opened indexes

**Found by** a model that played `many-applications-hang-agent` again on a busy machine.

**How it showed.** With 500 applications of 300 outputs each, the slowest fetch took 11 to 15 s, on disks in memory. 0.3.0 took 12 s.

**Cause.** A shuffle's first reducer has all of its indexes read. They were queued on the thread that also starts the loads for which fetches wait.

**Fix.** Indexes have a thread of their own.

**Cost.** One more thread for each disk, which ends after an idle minute.

**Test.** `DiskPagesTest`.

This did not mend the case, which had [two more causes](many-applications-wait-at-idle-disks.md). Giving gates with waiting fetches the loop's budget before other disks' guesses left a hold of 5.5 s, and was undone.
