# `night` claimed a saving on a disk that does not seek

**Found by** a model that tested the operator's tools.

**How it showed.** On a loop device over memory, managed stages were no faster, and `night` said that 6 to 116 s were saved.

**Cause.** `SavedTime` priced each spared read as a hard disk's seek, whatever the device.

**Fix.** A device that moves over 400 MB/s while it works earns nothing, unless loads wait half a seek longer for each of its reads than Linux counts, as under a limit on operations.
The flag `rotational` was not used, since virtual disks set it wrongly both ways. So slower flash is still priced as a hard disk.

**Test.** `SavedTimeTest.flashSavesSomethingOnlyIfEachReadWaitsLikeASeek`.
