# A hung disk stops other disks' fetches once the hook's lease has lapsed

**Found by** a model that tested the scheduler's fixes.

**How it showed.** One of two disks hung for 40 s under 110 of Hadoop's fetches. Fetches from the healthy disk heard nothing for up to 36 s, since the server's threads were all reading the hung one.

**Cause.** The hook's lease lapsed, which lets every held request go for good. In three wrong runs `hook.let_go` counted 5 to 8 requests for `lease`, and in two right runs none.
[Two causes of such lapses](burst-lapses-the-hooks-lease.md) have been mended. An agent that dies or stalls still makes one.

**Open.** Held requests must go within 200 ms of an agent's death, and the hook does not know which disk is hung. It could be told, and keep those requests past its lease.
But requests that come during the lapse are known to no agent, and each of them stops a thread just as well. So that was not built. Without the hook, the server stops at once.
A hook could find out for itself by reading each block's first byte before it lets the request go. That was rejected on paper, since on a busy disk the seeks would outlast the 200 ms.

**Test.** `FetchesIT.aRequestForAHungDiskThatGoesWhenTheLeaseLapsesDelaysNoOtherDisksFetch` is an expected failure.
