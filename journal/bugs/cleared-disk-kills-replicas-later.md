# A disk that had been full stopped its replica long after it was cleared

**Found by** the test of replication, model-run.

**How it showed.** The replicas' disks were full for some seconds, and were then cleared. All said that they were ready. One log file later,
all three exited with "No space left on device", with 167 MiB free. Nothing was lost.

**Cause.** `SegmentLog` prepares its next file in the background. It kept a failure of that until the file was needed, and then threw it without trying again.

**Fix.** When the file is needed, an earlier failure is dropped and the file is prepared again. The replica stops only if that fails too.

**Cost.** That one write waits while the file is filled.

**Test.** `SegmentLogTest.aFileThatCouldNotBePreparedIsTriedAgainWhenItIsNeeded`, which was seen to fail without the fix, and `aFileThatStillCannotBePreparedFailsTheWrite`.
