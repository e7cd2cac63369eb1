# One measure of a disk

Five pieces of code estimated a disk's speed, each from the agent's own reads. None ran in `observe` mode, and none saw writes, which take over half of a slow disk's time in a night.
Steering needs one figure that compares disks: `seek + bytes / rate`, in seconds of that disk. `DiskCost` is that figure.

## How it learns

Four times a second it is given what Linux has counted: requests, bytes and busy time. The ways below were replayed on [traces](slow-or-busy.md#the-traces) 25 to 42, which have 11,842 working seconds.
Cells give the factor by which each was off, as median / 90th percentile. "Time" is the busy time of the next second, given its requests and bytes. "Rate" is against the emulator's setting.

| Way | Time | Rate |
|---|---|---|
| A fading mean of bytes over busy time, as the kernel's queue had | 1.11 / 2.15 | 2.3 / 17 |
| One fading factor on a usual disk's seek and rate | 1.07 / 1.85 | 2.0 / 4.6 |
| Least squares for both, fading in 3 s | 1.19 / 3.73 | 3.7 / 150 |
| A Kalman filter on the logarithms of both | 1.06 / 1.73 | 12 / 113 |
| That, with a probe's rate every 5 s | 1.07 / 1.81 | 1.13 / 4.4 |
| The filter with no probes, its rate held under the best that the disk has lately given | 1.08 / 1.73 | 1.48 / 3.9 |
| **With both** | 1.08 / 1.73 | **1.10 / 2.1** |

The last two rows were added after the others had been seen on these traces. On traces 13 to 24 they gave rates of 1.50 / 3.3 and 1.08 / 1.8.

- **A wrong guess:** that varied sizes would tell the seek from the rate. Linux counts requests, and not seeks. A stream in 128 kB pieces fits any rate if a small seek makes up the rest, so the filter
  predicted times well with a rate that was twelve times off. The plain factor is nearly as good at times, but cannot show a slow seek, or flash.
- **The seek has a floor on disks that rotate**, of 4 ms at 150 MB/s. Long runs make the cost of a request fall to nothing, and a scheduler that believed it would stop making long runs.
  The queue is priced without the floor, since its requests are like those that were counted.
- **A surprise of eight times or more is taken whole.** One read shows a disk that is a thousand times slower, and one shows its recovery. Work that is overdue raises the cost before it ends.
- **A disk whose reads fail looks like the fastest of all**: 4.7 GB/s in one run. It gets a very high cost once it is named dead, but that takes up to 11 s. Whatever chooses disks should allow for that.

## The write cache

**Problem.** In a traced night the scheduler [took a disk of 15 MB/s for one of 44 to 87](stall-on-a-slow-disk.md#what-is-left). The first guess was that the filter is slow to follow a change, or blames the seek for it.
It was neither. Six spindles of 60 MB/s were each given four scans, eight readers of short blocks and two writers, and slowed to a quarter for 45 s. The learnt rate swung all the time: from 1.3 to 159 MB/s while they were slow, and from 2.5 to 202 while they were sound.

Linux counts a write when the disk's cache has taken it. So one look saw 30 MB end at once, and the next few saw almost nothing end. Each was a surprise of over eight times, and was taken whole.
Whatever asks if a disk costs twice its siblings flapped with that: its share of new files, [its place in memory](slow-disks-first.md), and the NameNode's advice, which needs three such samples in a row.

**Decision.** `PlatterWork` keeps up to 32 MB of writes aside, and counts them once the disk has spent time that its reads do not explain. It replaces the rule that left out writes of over 300 MB/s.

These are replays of that trace, leaving out the seconds after each change. Rates are off by the factors given, as median / 90th percentile.

| Way | Rate, sound | Seemed slow | Rate, slow | Seemed sound |
|---|---|---|---|---|
| Before | 1.40 / 2.6 | 7.6% | 1.74 / 6.0 | 29% |
| No surprise is taken whole | 1.51 / 2.5 | 2.0% | 2.19 / 7.6 | 43% |
| Samples of 0.7 s, and not of one look | 1.17 / 1.7 | 3.3% | 1.54 / 4.4 | 15% |
| Writes are kept aside | 1.12 / 1.4 | 3.9% | 1.23 / 3.1 | 4.8% |
| Both of those | 1.07 / 1.2 | 3.3% | 1.15 / 2.5 | 1.0% |
| **And emptying the cache is no stall** | 1.06 / 1.2 | 0.2% | 1.11 / 1.5 | 1.1% |
| And twice the drift | 1.08 / 1.2 | 0.2% | 1.12 / 1.6 | 0.8% |

The cost doubled 2.7 s after the disk slowed on average, and after 7 s at worst, as before. Twice the drift made that 1.8 and 3.0 s, but was worse on the three older traces, and was left out.

The same load was then run again with the change built. Sound disks seemed slow for 0.1% of the time, against 8.2%, and slow ones seemed sound for 1.8%, against 24%. They were named after 8 to 15 s, against 9 to 15.
The machine's load was over 200 in both runs. `RecordedCostTest` replays two of the first run's disks.

In one small night of each build, on three hosts whose cores were always busy and whose disks mostly idled, the seven sound disks were suspected for 0.1 to 1.3% of the time before, and at most 0.1% after.
A slow disk's rate at the 90th percentile was 23 and 30 MB/s before, and 16 and 21 after, for a true 15.

**A disk that only its counters have named** was given the speed that those can prove, 63% for one at a quarter. So naming it raised its share of new files. It now keeps the lower speed that its cost shows.

**Tried and dropped.** Giving a slow disk the square of its speed as its share, since it holds up every reducer, gained nothing in [the queueing model](disk-shares.md#the-rules): 125.9 s against 125.1 with one disk at a quarter, and 127.4 against 124.8 with two at a half.

## What is left

The scheduler's old core keeps its own estimates until it is deleted. On emulated disks the new core times its own reads in a second `DiskCost`, beside the one that is reported.
