# Storms while the load generator stalled

**These figures are not true of today's product.** Their tails were [the load generator's](../bugs/storm-generator-stalls.md), and a storm's reducers started 300 ms before it.
They are from one idle machine of 32 vCPUs. Times are in ms, and a cell gives three runs. [Current figures](../../docs/performance/storm.md) are in the manual.

## A busy night

    ./foreflow bench storm --reducers-per-s 480 --repeat 10

There are 2,400 hosts, and storms of 400,000 at one instant. Everything was placed, with no refusal and no election.

| From when it was due | p50 | p99 | Max |
|---|---|---|---|
| A reducer is placed at its last holder | 14, 14, 14 | 887, 92, 72 | 962, 174, 124 |
| Its large blocks are acknowledged | 19, 19, 19 | 362, 157, 122 | 581, 196, 128 |
| The load generator's slowest thread runs | 1, 1, 1 | 173, 42, 27 | 219, 73, 61 |

There were 5,723, 224 and 12 lapses, all within seconds of a moment when the load generator was 60 ms late or more. No commit and no beat of the leader took over 20 ms.
The leader used 2.2 to 2.6 cores, and the load generator 6.4 to 7.6.

## Latency

These are the storms of the same runs. Nearly all of the tail passes before a fetch leaves the load generator.

| From when a fetch was due | p50 | p99 | Max |
|---|---|---|---|
| The load generator hands it to its client, which places it at once | | 958, 348, 305 | |
| It is acknowledged | 41, 41, 41 | 1,031, 381, 330 | 1,085, 425, 413 |

## With the leader killed

    ./foreflow bench storm --reducers-per-s 480 --repeat 3 --fault kill

No transfer was lost. Another replica led within 250 ms.

| From the kill | Each run |
|---|---|
| All nodes have fallen back | 152, 160, 151 |
| Every transfer is placed again | 389, 380, 401 |
| The longest that any reducer waited to be placed | 419, 414, 423 |
| Lapses in the whole run, of which the kill explains 2,464 | 2,464, 2,547, 3,097 |

In the third run, 633 leases lapsed again at 0.8 s, when the load generator was 109 ms late.
