# A paused reader's request was let go to a hung disk

**Found by** a model that tested the late fixes.

**How it showed.** A disk hung for 80 s. From 60 s on, other connections' small fetches from a healthy disk took up to 20 s. [Ending holds within a minute](../holds-of-a-minute.md) brought this.

**Cause.** `Overload.keeps` let a stopped reader's request go before it asked whether the disk seemed hung.

**Fix.** It asks that first.

**Cost.** None.

**Test.** `SwampedDiskTest.aStoppedReadersFetchGoesToAHungDiskNoSoonerThanOthers`.
