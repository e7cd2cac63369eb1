# One order for a disk

## The question for separate machines

Since tables were scheduled, the night has run only on one machine, where six workers share a page cache and the disks are limited by seeks. One machine cannot give each worker
its own kernel, or a disk that is capped in operations. **On such workers, what are the rival's best settings, what holds Foreflow back, and do one shallow queue and cached heads of map outputs cure it?**
The smallest rig that answers it is the night's own: a master and six workers.

After the changes below, one more for the same rig: **does the finished build beat that rival there, on a seed that was not tuned on, and do single shuffles keep their gains?**
