# A remounted disk stayed unmanaged

**Found by** a model that tested the agent under faults.

**How it showed.** After one of four disks was away for 5 s, none of a running executor's fetches was managed again.

**Cause.** Any failed look at a directory counted as its deletion, and nothing brought the directory back.

**Fix.** A directory counts as deleted only if it does not exist and its disk's root is the one that it was found under. Even then it stays in its executor's list, and is watched again once a request finds a file there. A listing that fails is repeated, a failed look for a directory's owner is not kept, and a directory that was on none of the disks is located again at each search.

**Cost.** A directory whose disk never returns is looked for five times a second.

**Test.** `SparkAdapterTest.followsADiskAgainThatWasAway`.
