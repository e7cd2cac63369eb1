# A deleted shuffle takes a controller past 1 GB

**Found by** a model that tested the core.

**How it shows.** With 100 agents and 12 million transfers, a controller took 1.2 to 1.4 GB once the shuffle was deleted, in three runs of three, and 1.7 GB in another. Without the deletion it took 1.0.
A lone controller with 24 million went from 0.8 GB to 1.3, on two cores and on twenty.

**Cause.** Every agent sends its endings within a second. By a profile, 12 million make about 800 MB of garbage, faster than it is collected, and the heap never shrinks.
Two thirds of that is protobuf's growing lists, as a shard decodes each report and the ledger decodes it again.

**Tried.** We suspected the 72 MiB of encoded endings that `Admission` lets wait for the planner. But it refused none, and a twelfth of that bound hardly helped:

| Two shuffles of 12 million, on a loaded machine | After the first deletion | After the second | Refusals |
|---|---|---|---|
| As it is, in two runs | 832 and 886 MB | 1,110 and 1,062 MB | 0 |
| With 6 MiB | 886 MB | 1,030 MB | 180 |

A refused report has already been decoded, and comes again after 63 ms. So the next thing to try is sending endings as ranges, which changes the protocol and the log.

Since [snapshots make less garbage and load takes no ballast](../ten-thousand-hosts.md), one deletion gave 0.97, 1.03 and 0.97 GB. Three in turn gave 1.2 and 1.3, so the test now makes three.

Endings are now read in place from their bytes, by `EncodedEndings`, so no list of them is built. The wire and the log are the same. The test then gave 1.15 GB, in one run on four busy cores.
So those lists were only part of the cause, and the rest has not been profiled.

**The rest was mostly live data.** With 24 million blocks announced, the controller was at 983 MB before any deletion. The planner keeps about 20 bytes for each block that it follows, and only their rate was bounded.
It now follows a sample once a host has its share of 5 million, or 50,000 if that is more. Blocks outside the sample get no second choice of path.

| The test's load, on a busy machine, in MB | Before the first deletion | After the third |
|---|---|---|
| Before, with a profiler | 983 | 1,219 |
| After | 715 | 928 |
| Two at once, at the lowest priority under a load near 300 | 759, 849 | 956, 1,042 |
| Three at once there, with [entries read in place](../../experiments/the-leaders-limit/README.md) | 705, 778, 695 | 1,369, 1,208, 1,519 |

**Test.** `FloodTest.aSmallClustersLastingBlocksTakeBoundedMemoryAndKeepTheirTotal`, and `LargeDeletionIT`, which is no longer expected to fail. A controller that is starved of cores still passes 1 GB, which is a [known issue](../../docs/known-issues.md).
