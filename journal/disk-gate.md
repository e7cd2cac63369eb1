# Learning a disk's knee

## The problem

The `local` baseline is told each disk's knee. The product is not, yet it must be within 3% of `local` on a night of 90 s,
lose nothing on flash, and not be fooled when the network, rather than the disk, is what makes streams slow.

## What decided it: ask the socket

Throughput alone cannot tell a collapsed disk from a congested link. But the agent knows which it is, because a stream
that the network holds has a full send window. With that one bit, time in which some stream is *not* held measures the
disk, and time in which all are held is when the disk is idle and an experiment is free. So there is no probing on a busy
disk at all. It also showed that a saturated disk needs only one stream, and two to hide the gap between requests, so the
gate can give the most urgent fetch half the disk or all of it, not a quarter.

A search over throughput alone was not built.

## Every way it was fooled

Each was found in the simulator or by a test, and each is now a test or a scenario. Figures are single runs of seed 1
unless they say otherwise.

| Symptom | Cause | Change |
|---|---|---|
| A knee of 8 was learnt as 3 | A new stream is not known to be held for its first 20 ms, and passed for a slow disk | Stretches under 70 ms, or that end with a stream being held, do not count |
| Rates off by up to 5 times, so the planner's backlog jumped between 130 and 460 s | Progress is reported late, so a stretch missed its own bytes and got the last one's | Rates are taken between two reports |
| 33 streams on a spinning disk behind a 1 Gbit/s link | The disk was never saturated with few streams, so there was nothing to compare with | What it gave while held back is a floor |
| `knee-2`: 263 s, against 227 s with a first limit of 2 | Urgent fetches opened four streams before any were measured | The limit for a busy disk climbs one measured step at a time: 227 s |
| The first 120 coflows of the Facebook trace: mean 20.5 s, against 3.2 s with no gate | Its disks are unlimited, and a few streams to a busy receiver blocked the rest | A disk that never sets the pace doubles its limit and holds nothing: 3.9 s |
| `sim-240-degraded`: a fetch waited 89 s | A staging read reports no progress, and hid a collapse for as long as it ran | It counts as the disk setting the pace: 48 s |
| `shifting-load`, seed 2: 247 s, against 194 s for `local-adaptive` | Disks that had always been starved doubled to 20 streams, then took 40 MB/s for their usual rate | A first saturation with many streams sends the limit back to 4, and only a disk that has shown speed doubles: about 200 s |

The last change undid part of the Facebook one (10.2 s). A stream cannot be closed early, so opening too many is paid for
in tens of seconds, and a starved spinning disk looks exactly like an unlimited one until the network lets go. We chose
to be safe on spinning disks. An operator who knows better sets `streams_per_disk`.

Over the trace's whole hour the mean was then 72 s, worse than the 58 s of no gate. Limits had stuck at about 56, because
streams to one busy receiver fill any limit without showing that it is harmless. A disk that has taken more than 16
streams at speed, and has never set the pace, now needs no further proof: 42 s. Some fetches there still
waited the full 160 s.

Printing the gate's state at every long hold found three causes.

- **One odd sample froze a limit.** "Has never set the pace" meant no sample at all. One host took a single sample, of
  138 MB/s on a 131 MB/s link, and stayed at 40 streams with 208 waiting. It now means seldom, as it does elsewhere.
- **The mark to beat was above the link's rate,** 228 MB/s, which only fetches from the host itself can give. No later
  window could reach 80% of it, so no more streams were ever found harmless. The mark now stops at the link's rate.
- **Starved streams filled the gate** in the first large shuffle, before any limit had grown. The queue fell overdue, and
  fetches of 1 MB stood in it for 90 s. On a disk that has shown no limit, more urgent fetches now pass. The mean of the
  first 40 shuffles went from 30.4 to 9.7 s, against 5.3 s for `varys`.

I suspected arrival order too, since every host hears from the same reducers first. Shuffling equal ranks gave 30.3 s.

## Letting go never recovers

A copy of Harrow's night on a sixth of the hosts, with blocks six times as large, was meant as a cheap stand-in. It ended
at 6,269 s against `local`'s 3,595 s. I blamed the brake, and without it the night took 7,719 s. The planner's view showed
healthy disks with 200 to 500 streams. Their queues had reached 160 s, the gate had let fetches go, and at 40 MB/s every
later fetch then waited 160 s too. Without letting go the night took 3,555 s, with a longest wait of 312 s (`local`: 397 s).

Letting go [had been measured](auditing-the-promises.md#holds-one-promise-that-did-not-hold) to save Hadoop's fetches and none of
Spark's, so it is now done for Hadoop alone. A Hadoop cluster that is overloaded like this can still collapse. That is
what it would do without Foreflow, and the other choice is failed fetches.

## Rate caps: a wrong guess

We expected preemption to be the main tool: hold every stream but the most urgent to a trickle, and the hot reducer gets
whole disks. The first real runs of `lab-night` took 133 and 143 s with it, and 95 s without. The machine was starved of
processor time in the slow runs, so the caps are not proven guilty, but any delay in the one flowing stream idles the
disk. In the simulator they earned almost nothing:

| Streams yield to | `lab-night` | `lab-degraded` | `sim-240` | `sim-240-1gbit` |
|---|---|---|---|---|
| Every block | 93 / 24.0 | 71 / 18.3 | 470 / 64.3 | 367 / 43.9 |
| Blocks of 0.5 s or more (kept) | 92 / 24.3 | 71 / 19.6 | 468 / 65.5 | 377 / 44.1 |
| Nothing | 92 / 24.7 | 71 / 19.7 | 470 / 65.0 | 374 / 44.2 |

(Makespan / mean job time in seconds.) Keeping only two streams flowing had already taken the gain. Caps stay for long
blocks, where the delay is repaid, and the next real run took 95.4 s against `local`'s 95.8 s.

## One kind of sample

The learning above grew to 350 lines and 28 constants, with four estimators: stretches of large fetches, windows, loads and small
reads. It still lost on the disk that fits a real spindle, `{knee: 1, collapsed: 80MB/s}`: 317 s against `local`'s 264 on a night of
large blocks, and 14 to 34% on single jobs. Telling the gate its limit gave 271 s, so the learning was at fault, in three ways.

- Loads taught nothing, and most bytes had become loads.
- A fall had to pass 30% to count below five streams, since block sizes alone moved the rate that much. With `collapsed: 95MB/s` the fall is 28%.
- A load could start beside another whatever had been measured.

Now every 250 ms of busy time is one sample, whatever was read. Each read is credited with a seek's worth of bytes, which takes
block size out of the comparison, so one tolerance of 15% serves everywhere. There is no table of rates by level. The gate knows the
full rate, and steps down while samples are poor. If they are still poor with one stream, the disk has slowed, and the step is undone.

| Simulated makespan, s | `local` | Before | After |
|---|---|---|---|
| The night of large blocks, knee 1 | 264 | 317 | 260 |
| One job of 128 MB blocks, knee 1 | 24.4 | 32.8 | 25.1 |
| One job of 79 MB blocks, knee 1 | 98.3 | 131 | 98.9 |
| A random night on flash | 14.8 | 18.8 | 13.7 |
| The Facebook trace's first 40 shuffles, mean time | | 11.8 | 7.2 |

Nights on the usual disk moved by less than their noise.

We did not build the simplest answer, which is one stream at a time and no learning. Streams that the network holds back need
company, arrays need several streams for their rate, and a real fetch leaves a gap before the next that a second stream hides.

Three mistakes were made on the way.

- **A sample may end early once it shows flash.** A load that was nearly over when a sample began then gave 19 MB in a few
  milliseconds, and a spinning disk's limit doubled to 128. A few such disks took `waves-b` from 283 to 381 s. Only a sample that
  began with no stream open may now end early, and disk-bound time alone is enough to doubt the verdict.
- **A fifth stream was tried after a second of waiting, whatever the block size.** With 200 MB blocks behind 1 Gbit/s the disk stayed
  collapsed for the whole job, and unseen, since the sockets still looked full: 30.4 s against 23.8. A disk that is known to spin
  now waits for its open reads to turn over first, which gave 24.2 s.
- **The first sample of a cold process was taken for the full rate.** Two streams then looked harmless for a whole night on real
  processes: 55.6 s against `local`'s 40.0. The simulator has no cold start, and never showed it. The rate is now measured twice at
  first and again now and then, and three runs took 39.8 to 39.9 s.

These earned nothing, over 150 single jobs, 500 random nights and 35 larger ones: three or four small reads at once in place of two,
more than two flowing streams for short blocks, and withdrawing a trial that brought no more bytes.

## One slow reader at a limit of one

On the night of 200 machines, at 7f5ca118, one disk stood idle for 5.6 s while up to seven fetches waited, and so failed the check that no job is blocked.
Our first guess was that several slow readers had filled its places. The agent's history showed otherwise: only one fetch was open. The disk had
read its whole block in 0.8 s, and the reader took 6.5 s more. The history does not record limits, so we infer that this disk had learnt a limit of one, which a
busy machine's samples can teach. The reader was a little too fast to count as crawling, and a limit that has collapsed is tried again only after 16 s.

A test with a true knee of one and a reader of 5 MB/s shows the same: the disk gave 5 MB/s for as long as that reader stayed. Now, when held-back streams
together take under a quarter of the disk's rate, one more may flow beside them, up to four in all. Even a collapsed disk gives a quarter, so that
cannot lose much. Going past any held-back stream was not tried, since a reader at two thirds of the rate is better left alone.

The test's disk now gives over 40 MB/s. Of 21 small nights none moved by 1%, and of 500 random ones two did, by +2% and -1%. The night on 200 machines was not repeated.
