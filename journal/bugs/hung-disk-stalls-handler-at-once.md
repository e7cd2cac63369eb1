# A hung disk stops other disks' fetches once the hook's lease has lapsed

**Found by** a model that tested the scheduler's fixes.

**How it showed.** One of two disks hung for 40 s under 110 of Hadoop's fetches. Fetches from the healthy disk heard nothing for up to 36 s, since the server's threads were all reading the hung one.

**Cause.** The hook's lease lapsed, which lets every held request go for good. In three wrong runs `hook.let_go` counted 5 to 8 requests for `lease`, and in two right runs none.
Once the agent's loop had been 160 ms late. In the other two it was at most 40 ms late, and one of those lapses came within 0.4 s of the burst of requests. We suspect a pause of the server's own JVM, but have not shown it.

**Open.** Held requests must go within 200 ms of an agent's death, and the hook does not know which disk is hung. It would have to learn that, and keep those requests past its lease. That was not tried. Without the hook, the server stops at once.

**Test.** `FetchesIT.norDoesOneThatGoesWhenTheLeaseLapses` is an expected failure.
