# A disk that failed only its writes drew most blocks, and lost them

**Found by** a model that tested the fixes to steering.

**How it showed.** One of three XFS disks was a thin volume whose pool had filled. Of 90 files with one replica, about 60 were confirmed and could not be read, against 30 without Foreflow. Release 0.4.0 lost 53.

**Cause.** The disk was idle, and the hook's trial files went only to the page cache.

**Fix.** While a DataNode moves blocks to a disk, it forces a trial file there every 5 s, on a thread of its own. A failure keeps others' files off that disk for a minute. Forcing a real block would test more, but Linux reports a failed write only once to later readers, and the agent needs that report before it drops a block's pages.

**What stays open.** Three gaps stay: the 5 s after a disk begins to fail, a disk that writes the trial's block but not others, and tasks' files.
No trial can close the first two. Take a sound disk, and its twin that fails every write after the last trial, or every write but the trials'. They look the same until a moved file has been written, so a rule that moves a file to one moves it to the other.
Only the number of such files can be lowered, and each way that we found costs sound disks something. None was built.

| Way | What it would cost |
|---|---|
| Force a trial for each moved file | A few seeks for each, on the disks that were chosen for being prompt |
| Force the last moved file before moving the next | Steering would move one file for each write to the platter. A task that forces a file [cannot exit while its disk hangs](forced-trial-keeps-task-from-exiting.md) |
| Have the agent's probe write new files out | That [stops their writers](probe-blocks-a-files-writer.md) |
| Use the errors of the writes that the agent already awaits | Nothing, but it awaits them only where memory is short, and only on ext4 and XFS. It is the first thing to try for tasks' files |

**Cost.** Each taking disk gets one sync every 5 s. Tasks [force nothing](forced-trial-keeps-task-from-exiting.md). The first choice of a disk in a minute waits up to 100 ms for it.

**Test.** `TrialFilesTest`.
