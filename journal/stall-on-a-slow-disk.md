# The stall on a slow disk

**Problem.** Two `slow-disk` nights of seven on an idle machine took 30 to 40 s longer than the others, with a fetch of over a minute and some failed fetches. That breaks [the promised minute](../docs/guarantees.md#holds), and no log said why.

**Decision.** The agent now [activates a load](../docs/internals/page-cache.md#memory) one piece at a time. It logs why a fetch has waited 10 s, and the benchmark prints those lines with a night's slowest fetch.

## What the log showed

The second night with that log stalled. It ran on a master and six separate workers, with seed 61. From 90 to 125 s nearly every task waited for one host, whose slow disk was always busy while all others were nearly idle.

| Second | The oldest fetch came at | Its state | Fetches not yet being read |
|---|---|---|---|
| 75, 86, 96 | 65 | Loading | 0, 17, 54 |
| 106, 116 | 71 | Loading | 54, 60 |
| 126 | 80 | Loading | 54 |

So no request was passed over. Loads of a few MB that had begun by 75 s ended one after another, about 25 s apart, and the disk's other fetches waited behind them. The slowest took 53 s.
Its seven failed fetches were of the usual harmless kind: no task failed, and five outlasted their job.

**The cause, as far as it is shown.** One thread for each disk waits for each load, and sends it to `/dev/null` twice so that the kernel keeps it. Until then its pages are inactive, and on a host that is short of memory they are evicted in seconds.
On a crowded slow disk one piece can wait longer than that. The thread then read the evicted pieces again itself, 64 kB at a time, and each of those reads waited its turn. Sixty of them at 0.4 s are 25 s, during which the next load is evicted too.
`SlowLoadTest` shows that on a real kernel: 114 reads of the device for 8 MB, and now under 32. No stalled night was traced down to those reads, so the link rests on the times.

The earlier stall on a sound host, whose reads [sought three times as long](racing-the-steering.md), would fit the same cause. That was not shown.

## Wrong guesses

| Guess | Why not |
|---|---|
| Speculative copies and deleted shuffles keep their places | Their failures follow a stall. A deleted file's request takes no turn at a disk |
| A low rank starves | The oldest fetch was already being read |
| The scheduler had failed, and let everything pass | It had not. A run in which it does now counts as faulty |
| The sound disks were full, so steering sent a whole shuffle to the slow one | That did cost [one `bad-night`](what-a-crash-costs.md) about 25 s. But a night that steered no files stalled too |

## What is left

The first three nights with the fix had slowest fetches of 18, 31 and 38 s, the last with nothing steered. That is too few to show that the stall is gone.

- **The first half minute after a disk slows.** It still serves the tables that were open, its unwritten outputs and the balancer, with 30 requests in its queue. In one traced night the agent loaded 9 MB of shuffles from it in 16 s.
  The scheduler then still took its rate for 44 to 87 MB/s, where it was 15, so it did not [put it first](slow-disks-first.md). That was [the disk's write cache](one-measure-of-a-disk.md#the-write-cache), and is mended.
- **Probes.** A probe that other requests spoil is repeated at once, up to eight times. In that trace one began every 2 to 3 s, which is about a sixth of the slow disk's time. Probes that only confirm a verdict are now paced, and a named disk with a queue is probed every 15 s and not 5.
  In `SlowRateTest`, where every other probe is spoilt, they took 13 s of the first minute, and now take under 5. On loaded spindles, where each waits seconds for its turn, there was one every 6.4 s against 5.6, before the longer pause went by the queue.
  A slow disk that idles now and then is still probed every 5 s, as both were in a small night.
- **Evicted pages.** Of what the agent loads, it reads a quarter to a third again. Touching a slow disk's pages every second [did not help](../experiments/what-a-crash-costs/README.md): 113 MB were read again for 436 loaded, against 124 for 480, in one night each.
