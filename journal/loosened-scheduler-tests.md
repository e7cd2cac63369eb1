# The scheduler's loosened tests

These tests and promises had been loosened after they failed.

| Test or promise | Now |
|---|---|
| `OneHotDiskTest` | Restored. 20 MB is back and 16 MB passes too, both under the stricter audit. 8 MB is still an expected failure |
| `KernelQueueTest` | Restored: a window has 48 MB at most. Simulated, `forty-hosts` went from 90 to 87 s, `knee-2` from 232 to 234, `slow-disks` from 347 to 352 and `huge-blocks` from 523 to 542 |
| `RandomNightsTest`, `HoldAudit` | [Restored](holds-of-a-minute.md), and nights with faults are audited. Three hard nights and one with faults are expected failures |
| No hold of a minute | Its first wording holds in all but about one random night in 500 |
| `QuietConnectionsTest` | Open, as an expected failure. The attempts are below |
| A set `streams_per_disk` is never exceeded | Open. No fix keeps both this and the promise that a stopped reader cannot lock a disk, since a fetch that has been released cannot be held again |
| `PlantedDelayTest` | Not restored. Since outputs are announced as they are written, an acknowledgement takes one round trip and not two |

## A long block within 6 s

Each of these brought a block of 100 MB past a more urgent job in 6 s. Each also made some night of `RandomNightsTest` or `OneHotDiskTest` hold a fetch for over a minute. That is a promise, and the 6 s is not.

| Attempt | Harm |
|---|---|
| Any block goes out of turn after 4 s, and 0.8 s of the disk's time may be saved up for it, but not beside overdue fetches | Two nights failed, and one took 63% longer |
| One such block goes unpaid every 4 s, at a disk with under 5 s of work | Seed 147 failed, and one night took 21% longer. Counting the links' time too changed nothing |
