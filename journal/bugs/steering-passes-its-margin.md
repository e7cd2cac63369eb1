# A disk that took no files widened the margin of space

**Found by** `BorrowedSpaceTest`, in one run of all the tests. On one of 2,000 model hosts, the fullest disk had 0.1 GB less than [the margin](../borrowing-space.md) allows.

**Cause.** That host's fullest disk refused files, as a read-only one does. It still counted in the mean of the free space, which it lowered by 35 GB, so another disk could fall that much further behind.
The proof takes the unsteered host's fullest disk to have no more than the mean. That is true only among disks that take files.

**Fix.** Before a file moves, each disk that lowers the mean must have just taken a trial file. One that has not, or that is slow, avoided or hung and so is not tried, is left out. That can only raise the mean.
A first try left a disk out of both means, in bytes and in parts, if it lowered either. That failed in the same way, since a large slow disk lowered one and raised the other.

**Cost.** A JVM that moves files tries the fuller half of its disks too, at most four times a second.

**Test.** `steeringKeepsItsMarginWhateverTheHooksDiceSay` plays that host with 3,000 sets of throws.
