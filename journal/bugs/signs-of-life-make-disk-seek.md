# Hadoop's signs of life make the disk seek

**Found by** a model that tested [the fix for broken connections](broken-hold-blames-every-map.md). 1,600 reducers at one disk took 12.9 and 13.9 s with about 1,750 seeks, against 0.3.0's 9.5 s and 229, and plain Hadoop's 33 s.
The longest silence was 7.5 s. That was with 64 reading threads, where a disk now has 16.

**Cause.** The hook reads the first bytes of each block that is held for 3 s, outside the agent's order.

**Fix.** None, [as for a stalled disk](held-block-gets-no-sign-of-life.md). It is a [known issue](../../docs/known-issues.md).

Reading the first bytes in the order of their files and offsets did not help. These are single runs of 1,600 reducers with 20 maps each, on an overloaded machine.

| Readers | Seconds | Seeks | Longest silence |
|---|---|---|---|
| 16, in the order of their holds, as shipped | 16.4 | 2,004 | 6.0 s |
| 16, in the disk's order | 18.0 | 3,664 | 8.8 s |
| One, in the disk's order | 25.0 | 1,216 | 7.4 s |

**Test.** `GateTest.aHeldMapsSignsOfLifeCostNoSeek`, which is expected to fail.
