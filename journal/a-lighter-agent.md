# A lighter agent

## The question for separate machines

**What does killing every agent cost on disks that are capped in operations, now that a restart is quicker?** It cost 7 to 9 s, against 1 s on spindles.
One machine has no such disk, and no small page cache for each worker. It needs a master and six workers, since with five or fewer every reducer prefers some host.

The first trial found that a restart waits for the disk. The question was asked once more with that mended.
