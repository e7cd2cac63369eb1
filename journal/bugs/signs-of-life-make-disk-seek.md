# Hadoop's signs of life make the disk seek

**Found by** a model that tested [the fix for broken connections](broken-hold-blames-every-map.md). 1,600 reducers at one disk took 12.9 and 13.9 s with about 1,750 seeks, against 0.3.0's 9.5 s and 229, and plain Hadoop's 33 s.
The longest silence was 7.5 s. That was with 64 reading threads, where a disk now has 16.

**Cause.** The hook reads the first bytes of each block that is held for 3 s, outside the agent's order.

**Fix.** None, [as for a stalled disk](held-block-gets-no-sign-of-life.md). It is a [known issue](../../docs/known-issues.md).

**Test.** `GateTest.aHeldMapsSignsOfLifeCostNoSeek`, which is expected to fail.
