# The closing check of the release

A model that wrote none of the code played the cases of earlier bugs, ran the long suites, and upgraded a cluster from 0.3.1 and back.

## A disk that falls to 100 kB/s

The case is `slowed-disk-stalls-behind-read-ahead`. Its limit is 100 s for another job's block of 100 kB, with no timeout. [Two earlier runs](one-reader.md) had taken 83 and 84 s.

| Cores | The block, s | Connections that timed out | Fetches retried | Fetches failed |
|---|---|---|---|---|
| Shared, at a load of about 200 | 149 | 1 | 8 | 0 |
| Shared, at a load of about 300 | 172 | 2 | 16 | 0 |
| Four of its own, and watched only until the block came | 110 | 0 | 0 | 0 |

In the last run the device had 21 requests of about 0.5 MB just after it slowed, which is 110 s of work, and the first load to end had 6.2 MB. So the kernel holds more than the 8.4 MB of two slices at 150 MB/s.
Slices grow with the rate that the agent has measured, a probe can add 4 MiB, and a late agent deepens the queue. Which of these did it was not traced. A test of the last, with an agent that is 0.2 or 0.3 s late, showed no deeper queue.

It is left open. A shorter queue would be paid for on every sound disk, and the fault is a slowdown of 1,500 times. At 0.3.1 the block took 146 s or more.

## Random nights

Of 4,000 new nights from seed 123000000000, two held a fetch for over a minute. With [the two of 10,000 before](one-reader.md#what-is-left) that is one in 3,500, so a run of 2,000 fails about four times in ten.
The test is right and is unchanged. Every job of those nights ended with every byte verified.

| Seed | Night | Holds |
|---|---|---|
| 123000001572 | Hadoop, with 3 MB for the agent. The host is paused for 50 s, and a switch for 87 | 57 of 89 to 97 s, at a disk that needed 52 to 59 s |
| 123000003969 | Spark, with 79 MB and **no fault** | 8 of 64 to 70 s, on a host whose disks needed 6 and 49 s. All ended within half a second |

The second is new in kind, since the known issue had spoken only of faults. A request is let go at 58.5 s only if it is the next of its stream, which may be the cause, but that was not traced. Both are expected failures now.
