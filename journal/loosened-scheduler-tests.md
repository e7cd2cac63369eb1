# The scheduler's loosened tests

These tests and promises had been loosened after they failed.

| Test or promise | Now |
|---|---|
| `OneHotDiskTest` | Restored. 20 MB is back and 16 MB passes too, both under the stricter audit. So do 5 and 8 MB |
| `KernelQueueTest` | Restored: a window has 48 MB at most. Simulated, `forty-hosts` went from 90 to 87 s, `knee-2` from 232 to 234, `slow-disks` from 347 to 352 and `huge-blocks` from 523 to 542 |
| `RandomNightsTest`, `HoldAudit` | [Restored](holds-of-a-minute.md), and nights with faults are audited. One night with a hung disk is an expected failure |
| No hold of a minute | Its first wording holds in all but about one random night in 2,000 |
| `QuietConnectionsTest` | Restored to 6 s. Several long blocks at once are an expected failure |
| A set `streams_per_disk` is never exceeded | Open. No fix keeps both this and the promise that a stopped reader cannot lock a disk, since a fetch that has been released cannot be held again |
| `PlantedDelayTest` | Not restored. Since outputs are announced as they are written, an acknowledgement takes one round trip and not two |
| `DiskScansTest`, `DataNodeTest` | They had come to allow a cold read's first step out of turn. The forms of 0.3.0 are back beside those, and five are [expected failures](bugs/short-table-read-takes-two-operations.md) |
| `RunningHost` | Restored: like the agent, it calls every block at a slow reader's server held back, and not only the first |

## A long block within 6 s

Each of these brought a block of 100 MB past a more urgent job in 6 s. Before [the minute had one check](holds-of-a-minute.md), each also made some night of `RandomNightsTest` or `OneHotDiskTest` hold a fetch for over a minute. That is a promise, and the 6 s is not.

| Attempt | Harm |
|---|---|
| Any block goes out of turn after 4 s, and 0.8 s of the disk's time may be saved up for it, but not beside overdue fetches | Two nights failed, and one took 63% longer |
| One such block goes unpaid every 4 s, at a disk with under 5 s of work | Seed 147 failed, and one night took 21% longer. Counting the links' time too changed nothing |

What [is built](bugs/long-block-waits-behind-urgent-job.md) is the second, but only for a block that is alone in waiting so, and that takes under 1 s.

## What cannot be had

| Wish | Why not |
|---|---|
| With a set `streams_per_disk` and no memory, no wait behind slow readers | With no memory, every fetch that goes is one more stream. We let the check for an idle disk overrule the limit, and `PageCachePathTest.soAreTheyWithNoMemory` passed. But that passes the limit for readers of over 4 MB/s, which 0.3.0 promises not to do, so it is not built |
| A limit is kept when slow readers that were passed speed up | Either they keep their places, and a reader that never goes on locks the disk, or others are let in. The hook holds requests and not answers, so nothing can then be taken back |
| An agent that is paused or short of cores keeps a set limit | A paused agent's holds must end within 200 ms. Those of one that is short of cores would wait for the agent, and not for a disk |
| A disk keeps its rate while its limit is learnt | With one stream, a disk that collapses at two looks just like one that needs two. Only a second stream tells them apart, and it cannot be closed early |
| A disk keeps its rate after the last limit, with 10 MB | In Hadoop's test, 34 of 60 GB are left at 170 s in any order, so at least 115 connections are let go. Each then has under 90 kB for a seek. In Spark's, 10 of 25 GB are left, which is about seven connections with 1.4 MB each. Only [holding past the limit](last-limit.md) mended such nights, and that breaks a promise |
| A cold read of a table takes no step out of turn | Only reading a block tells the agent that it is cold. If the first step waited for a turn, cached reads would wait for a busy or hung disk |
| After the last limit, a connection still fetches from an idle disk | Every hold must have ended by then, and the server answers a connection in order. A fetch that comes later is behind those, whatever the scheduler does |
