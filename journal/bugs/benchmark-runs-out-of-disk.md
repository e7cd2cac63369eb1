# The benchmark ran out of disk, and named a log that was not there

**Found by** a model that raced a night with fast disks.

**Cause.** The master worked out the right answers, with its scratch files in `--tables`, while the spindles were being made and filled on the same disk. When that program failed, the message gave its log's path as the master sees it, inside its own mount.

**Fix.** The spindles are made once the answers are known, and a log is named by its path from outside.

**Cost.** A new seed's first run starts about a minute later.

**Test.** `ProgramsTest` has the log's name. The order of the steps has no test, since it needs root and a kit.
