# Steering used up the other disks' inodes

**Found by** a model that tested the fixes to steering.

**How it showed.** With one disk of three avoided, on ext4 with an inode for each 4 MB, a job of 700 small outputs aborted while every disk was 0.5% full. Release 0.4.0 did the same.

**Cause.** The margin counted only bytes.

**Fix.** A disk takes others' files only while its free inodes are within the same margin of its host's mean. As with bytes, no disk counts for more than the smallest has in all. Java cannot count inodes, so the agent does, and puts that in the advice.
A first fix applied that only to data, and the job still failed, since Spark's indexes and checksums went on moving.
A second compared the parts in use. A model that tested it avoided a disk with 16 times the others' inodes, 80% of them in use, and a Spark job with 15% to spare aborted twice. That job now ends, with 815 and 830 of the others' 1,024 in use.

**Cost.** While disks differ, the agent asks each file system four times a second. The margin can be passed by the files that are made before the next count reaches the hook.
Without its calls to Linux, a choice that moves a file among 24 disks takes 3 to 5 µs, where it took 6 to 10 with the second fix, since the means are now plain loops.

**Test.** `DiskChoiceTest.diskWhoseInodesArePastTheMarginTakesNoFiles`, `DiskChoiceTest.diskWithManyTimesTheOthersInodesBorrowsOnlyTheMarginOfTheirs` and `SparkNamesTest.indexesStayOnAnAvoidedDiskOnceTheOthersInodesArePastTheMargin`.
