# A path's mark starved fetches, or everything else on the host

**Found by** a model that tested steering.

**How it showed.** With `marks: paths` on a full link, fetches for spine 1 timed out after 120 s. With four spines, spine 2's connections starved all other traffic, and the agent's lease lapsed 60 times in 30 s (`path-mark-starves-the-host`).

**Cause.** Linux takes a packet's priority from its DSCP, and half of the marks chose the first or the last band of its default queue.

**Fix.** Marks are now [values of the middle band](../neutral-marks.md).

**Cost.** Switches need their rules again, and some counts of spines have one class fewer.

**Test.** `CodePointsTest`.
