# Why link-bound replays ran behind their simulation

## The problem

On real processes `lab-degraded` ended after 74 to 79 s, where the simulator said 69 to 70 s. Nights that a disk bounds agreed within 1%.
The manual blamed round trips and cold JVMs, and nobody had measured either.

## What it was not

**One run against one run.** The simulator is exact for one input, but this night is chaotic. With the controller's latency varied
from 6 to 17 ms and the tolerance by up to 18%, 24 simulations at c8344331 ended between 66 and 78 s, with a mean of 70.5 s. So a single pair can
differ by 10% for no reason. The same exercise found a new fault at 247fe42e, where two runs of 32 ended after 96 s. In the one that I traced, an agent took a spinning disk for flash
and left it collapsed for 54 s. Commit 14e01ff7 mended that.

**Overhead.** Headers and acknowledgements add 1.3% to the bytes on uplinks, and chunks that are sent again add about 1.2% of the night's bytes.
While the busiest rack has work, its uplinks carry 77 to 81% of their nominal rate, of a possible 81.25%.

**Cold JVMs.** The first requests came about 0.4 s late.

**Windows and round trips.** I was sure that the tunnel's window of 31 kB held urgent flows back. I gave the simulator each suspect in turn
([the patch](../experiments/replay-lag)), and took the median of 24 runs. It was 69 to 70 s without any.

| Handicap | Median makespan |
|---|---|
| No flow goes faster than 200 MB/s | 69.6 |
| Each request takes 20 ms longer | 69.3 |
| Links carry 1.3% less | 70.3 |
| A starved flow gets a higher class 600 ms late | 71.2 |

**Late promotions.** The last row looked best, and the delay is real: the tunnel's starved chunks wait up to 800 ms before they are sent again in
their new class. Sending them again after 25 ms cut the summed delay from about 3,500 s to 2,100 s, but raised the repeated bytes from 7 to 12 GB. The
night took 77.2, 74.5 and 75.7 s, against 82.3, 68.8 and 68.8 s without it. It was dropped.

A link-bound night of nine hosts did not lag at all: 42.0 and 41.6 s against 42.3 s simulated.

## What it was

Those six runs printed each job's end, and one small job stood out. The simulator ends it at 7.4 s. On real processes it ended at 12, 39, 42, 48, 49 and 51 s.
The histories showed reducers that got their last block up to 42 s after the serving agent had recorded that block as served.

A fetch ends for the scheduler when its last byte has been written to the client's connection. Up to a window of it, which stands for 2 MB,
is then still in the fabric, in the class that it had at that moment. Classes are relative, so they are dealt out again as more jobs arrive. A running
fetch follows, and rises to the top if it is starved for long, but nothing looked after a fetch that had ended. Its last bytes stayed behind all the newer
traffic on a full link. Its reducer kept its slot meanwhile, and its job could not end. The simulator has no bytes in flight, and steers a flow to its last byte.

Nothing bounded that wait, so a long enough night could have run a fetch into Spark's timeout. Marked TCP was not exposed in the same way,
because a mark is taken off a socket that stalls.

## The fix

Half a second after a block has been written, the agent returns its connection to default routing, unless another block has begun. The tunnel then
sends whatever is still missing again in the top class. Following the shuffle's class to the last acknowledged byte would be more exact, but the scheduler
would need a further stage for every fetch, and the connection would have to report deliveries.

These runs alternated on an idle machine of 32 vCPUs, with and without the change of 443d7881. In the first pair the machine's host withheld
processor time: 341 s from the first run and 56 s from the second, against at most 12 s from any other.

| | Makespan, s | Mean job, s | End of that small job, s | Longest wait for last bytes, s |
|---|---|---|---|---|
| Before | 83.6, 76.6, 69.3, 74.9 | 27.0, 24.8, 21.8, 23.8 | 16, 33, 29, 24 | 22, 26, 21, 14 |
| After | 74.9, 67.5, 67.4, 68.9 | 24.3, 21.2, 21.5, 22.3 | 8.7, 8.9, 9.3, 8.8 | 1.9, 3.2, 3.7, 2.3 |
| 24 simulations | 64 to 77, median 69.3 | 20.5 | 7.4 (one run) | |

The median fell from 75.8 to 68.2 s. The mean job is still about 7% longer than simulated.

A night of many waves agrees too. At c3784a5b `lab-waves` took 47.8 and 47.4 s on real processes, and 48.8 s simulated.

## A crowded machine adds to it

The lab needs about a core for each host: 24 hosts used 20 cores. The night of nine hosts took 41.6 s when its switches waited for a core 16% of the time, 42.0 s at 25%,
42.9 s at 43% and 43.9 s at 51%. A night of 15 hosts on eight cores took 45.8 s at 62%, where it takes 38.6 s on an idle machine of 32.

## The night on which nothing was gained

[A new mixed night](closing-the-round.md) took 38.5 s at 32c34be and 38.6 s after a round of work on disks. It simulates at 38.1 s, and the simulated loads show why.
One of its 45 disks holds 34.0 s of reading at its full rate. That disk is idle for the first 2 s, while the maps of the job that owns most of it run. It then
delivers 96% of its rate without a break, and the rest is seeks. The last reducer computes for 1 s. So no schedule ends this night much before 37 s, both commits are within
4% of that, and only a different placement of the maps' output could shorten it.
