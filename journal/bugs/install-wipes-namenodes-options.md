# `install --namenode` took away the NameNode's options

**Found by** a model that tested the operator's tools.

**How it showed.** At its next start the NameNode had lost its heap, its audit logger and its JAAS file. `install` had exited with 0.

**Cause.** Any text that ended in `HADOOP_NAMENODE_OPTS=` was taken for proof that this variable was in force. The added line then set it, and Hadoop put it in the place of `HDFS_NAMENODE_OPTS`.

**Fix.** The added lines look at each start which variable is set, and [only add to it](../editing-a-sites-files.md). Run again, `install` replaces the line of 0.4.0.

**Cost.** `install` refuses a script that always returns or exits early.

**Test.** `HookingTest`, `RandomSitesIT` and `InstallFaultsIT.anUpgradeGivesANameNodeBackTheOptionsThatRelease040TookAway`.
