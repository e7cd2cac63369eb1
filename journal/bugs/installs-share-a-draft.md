# Hosts that share Spark's directory shared one draft of `spark-env.sh`

**Found by** a model that read the code.

**How it showed.** In a test that interleaves two runs of `install`, one failed, since the other had renamed its draft.

**Cause.** The draft had a fixed name.

**Fix.** Its name has the host's in it.

**Cost.** None.

**Test.** `InstallFaultsIT.hostsThatShareTheFrameworksDirectoryLeaveEachOthersDraftsAlone`.
