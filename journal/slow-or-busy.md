# Telling a slow disk from a busy one

The leader called a disk slow at under half of the median disk's best recent rate. A dead disk stayed green for 61 s, and one at 2% was named after 55 s, as 34%.
The aim was to name a disk at a half or a quarter of its speed within 15 s, on a host of one disk too, and never a sound one. [The manual](../docs/disks.md) has the rules that came of it.

## The traces

[A recorder](../experiments/slow-or-busy/) ran `lab/spindle` under a real kernel, with both firmwares, as disks of 100, 150 and 240 MB/s, and in the last set of 60 too. The load changed every 8 to 35 s.
It mixed up to three of: fio's direct reads and writes at depths of 1 to 32, up to 48 readers through the page cache, long runs like the agent's, and writers with and without `fdatasync`. One load in eight was a trickle.
About once a minute the disk got a fault for 20 to 35 s, or a stall of up to 4 s. The machine was busy with builds throughout.

## Counters cannot do it

The proposal was busy time over work, with work at 8 ms a request and 150 MB/s. **On sound disks that ran from 0.05 to 1.6**, by load alone, since nothing counts seeks.
A sound disk that reads 512 kB at random needs about 8 ms a request. One that streams the same requests at half its rate needs 7. The counters are alike, so no comparison
with history or with siblings can be both sure and safe. Counters can only prove a disk slower than any sound one could be under the worst load, and `SlowWork` does that.

## Two neighbouring reads can

Ask for 1 MiB and the next 3 MiB at once. Both wait behind the queue, and the second needs no seek, so the time between their ends is a pure transfer. Networks measure a bottleneck with a pair of packets in the same way.
The counters at both ends show whether anything came between, which spoilt 15% of the probes.

| The time between the ends, over that of a sound disk | Probes | 5th percentile | Median | 95th |
|---|---|---|---|---|
| Sound, under every load | 827 | 0.94 | 1.00 | 1.12 |
| Half speed | 55 | 1.90 | 2.00 | 2.10 |
| A quarter | 21 | 3.90 | 4.00 | 4.22 |

Probes during which only writes had ended were not accepted: 8% of those were over 1.4 on sound disks, against 0.7% of clean ones. Under these loads a disk was probed every 5.9 s, which is about 0.6% of its time.

## Results

Cells give the faults that were named within 15 s / named before they ended / all. The rules were last changed after the first two sets had been seen. The third was played only then.

| Fault | Counters alone, seeds 1 to 12 | With probes, 13 to 42 | With probes, 43 to 58 |
|---|---|---|---|
| Half speed | 0 / 0 / 24 | 46 / 47 / 48 | 18 / 19 / 21 |
| A quarter | 3 / 5 / 26 | 38 / 44 / 47 | 32 / 34 / 36 |
| A thirtieth | 6 / 7 / 12 | 12 / 14 / 15 | 5 / 5 / 5 |
| Hung for 20 s | 12 / 13 / 14 | 23 / 24 / 24 | 7 / 7 / 7 |
| Seeks six times as long | 2 / 3 / 14 | 9 / 12 / 41 | 5 / 6 / 25 |
| Sound time, and its stalls | 7,002 s, 17 | 13,436 s, 32 | 7,135 s, 20 |
| False alarms | 1 | 0 | 0 |
| Median time to name; to clear, and the longest | | 9 s; 9 s, 33 s | 9 s; 9 s, 20 s |

- **The late ones** that were looked at had a write cache full of small writes, where a probe waited up to 23 s, or many spoilt probes. The recorder paused 1 s between probes, where the agent pauses under a quarter of that.
- **Slow seeks mostly go unnamed.** In the seven misses that were looked at, the work seeked little or had a deep queue, and lost from nothing to two thirds of its throughput. The disk's cost shows it all the same.
- **The false alarm** was a sound disk that finished nothing for over 20 s while it flushed thousands of small writes.

## A small night

Spark and HDFS ran on two hosts of `lab/real-kernel`, with three spindles of 60 MB/s and one flash disk, on cores that were 99% busy. One spindle fell to a quarter for 40 s, one to a half for 30 s, and the third stalled for 5 s.
In the last run the two were named after about 7 and 6 s, and cleared within a few seconds of recovering. Neither the stalled disk nor the flash was named. Those times are read from the probes around each change.

The three runs before it named two, none and one of the two. The agent reads HDFS's blocks through a capability, which `access(2)` ignores, so it had probed only shuffle files, and often found none.

On emulated disks, `foreflow run` named a stopped disk and one at 2% after 10 s each, and cleared them after 9 and 10 s.

## What failed

- **A fixed mark of 84 MB/s.** It named every sound disk of the real-kernel benchmark, whose rates are scaled down to 60 MB/s. A disk is now judged by its own first probes, its siblings, and a mark of 45.
  Until it has been probed, the counters' rule allows it twice a usual disk's time. With no such leeway, counters alone named 17 of the 26 quarters, but also raised false alarms on the slower sound disks.
- **Forgetting the disk's write cache.** It answers 32 MB of small writes at once, and pays for up to a minute. Allowing only 0.5 s for that raised false alarms. The debt is now bounded in bytes.
- **Probing only while the probes said slow.** A disk that the counters had named, and that then fell idle, stayed named. Every named disk is now probed, and a verdict that nothing confirms for 45 s lapses.
- **Direct reads before Linux 5.9** drop the cached pages of their range (commit 54752de928c4), which may be the only good copy. Those kernels get no probes.
- **Waits and utilisation** were not tried again: a sound, busy disk waits ten times longer than a slow, idle one.

## Seeing through layers

`slaves` leads from a logical volume or an array to its disks, but from a multipath device to its paths, so the walk stops where `dm/uuid` begins with `mpath-`, as multipath-tools sets it.
A RAID card may report `rotational=0`, so three seconds in which requests cost over 2 ms beyond their bytes also count as rotating. The card was emulated on a real kernel. This machine's kernel has no
device mapper, so LVM and multipath were tested only on copies of sysfs's layout.

## Next

- Probe on older kernels, in ranges that have no cached page. Compare the members of a striped volume with each other, since their loads are alike.
- Keep each disk's usual rate across restarts.
- A physical disk's inner tracks give half of its outer ones' rate. The lower quartile over several files should allow for that, but no physical disk has been tried.

## Probes that the disk's buffer answers

A disk whose only work is to reread one file of 32 MB is named late. A log of its probes showed why: they read that same file, and some find it in the disk's own buffer.
At a true 37 MB/s, such probes gave 717 to 2,121 MB/s, or 87 and 174 where the buffer probably had a part. One fast probe ends a run of slow ones, and the next comes 5 s later.

Discarding probes of over 300 MB/s, once a disk's usual rate is known, was tried. The test still failed in both runs: once that rate had not been learnt, and once a probe gave 174.

A fast probe now only takes one off the count of slow ones, and a disk is probed at once when its counters show a low rate. Of six such disks, three were then named within 15 s, against none of six before.
The machine's load was over 200, and the earlier run had less time to learn the usual rate. Over half of the probes were spoilt, and about a third of the rest came from the buffer.

**It stays open.** A disk whose probes are half fast and half slow looks like a sound RAID volume on crowded cores. Every rule that discards the fast ones would, by our estimate, name such a volume every few days.
The test on a real kernel would now pass about half of the time, so `SlowRateTest` has the case in its place, with every other probe fast.
