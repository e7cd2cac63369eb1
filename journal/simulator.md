# How the simulator shares out capacity

The figures here are from the day of the decision. Current ones are in docs/performance/simulator.md.

## The problem

Harrow's night has 45 million fetches, up to 96,000 at once, and has to run in ten minutes: 13 µs a fetch, the product's
own code included. Solving max-min fairness afresh at each event is out of the question. The same simulator must also get
blocks right that take under a millisecond, and must favour no policy.

## Options

**Fixed time steps** were rejected on paper. A reducer's next fetch would wait for the end of a step. That is harmless for
a block of 40 MB and the whole result for one of 100 kB, and it costs a gated policy more than an ungated one, because
a disk idles too.

**Exact disks, lazy links** was built. A disk has few streams, so it can be solved exactly at each event. For links, the
useful observation is that the max-min solution has one residual: if every flow takes the least of its resources' offers,
then the rates are exact precisely when every limiting link is full and no link is overfull. So a link need only
integrate its load minus its capacity, and work out a new offer when that integral has moved by a budget. There is no
global solve and no tick. Paying the integral back keeps the error from adding up.

The first run gave stock 325 s and local 92.6 s on lab-night, and 1552 s and 475 s on sim-240, against 294, 89, 1585 and
477 from an independent fluid model with other task placements.

## A wrong guess about convergence

I assumed that the error would vanish with the tolerance. A test against a plain progressive-filling solver showed that
it did not. Mean absolute error in the end times of 1,600 flows that last about 1.6 s:

| Tolerance | Payback over 20 budgets | Over 1,000 budgets | Over 100 ms (kept) |
|---|---|---|---|
| 1 ms | 3.7 ms | 5.3 ms | 3.2 ms |
| 0.1 ms | 1.2 ms | 0.37 ms | 0.36 ms |
| 0.01 ms | 1.1 ms | 0.046 ms | 0.035 ms |
| 0.001 ms | 1.1 ms | 0.019 ms | 0.004 ms |

With the payback tied to the budget, a link always aims some 5% off its capacity, however small the budget. Links that
share flows then swing against each other, and the average of the swing is not the fair share. A fixed payback time
makes the swing shrink with the budget.

## Seeks

A seek could stall the whole disk for 8 ms, or be a piece of work that shares the disk like any stream. Both take the same
disk time. The first makes every link's load flicker, which a real network's buffers would hide, so I took the second.

## Speed

On one core of a busy machine a fetch cost 16 µs under `local` and 35 µs under `foreflow`, or 26 minutes for the night.
The profile was flat and made of cache misses: the same code cost 5 µs a fetch under `local` on 240 hosts. No tuning of
one thread would give three times.

So large nights are split by source rack, since a fetch's disk, gate and first two links are all there. Only the links
into a rack are shared, and the lazy scheme needs little from the senders: each zone is given a range that its part of
the load may move in. Reducers and shared links run serially between windows of 5 ms.

- The first version ran the planner, the reducers and the shared links on one thread, and gained only two times, with
  the other threads idle for four fifths of the time. The planner now runs beside both.
- A loop to prefetch each mailbox showed no gain, and was removed.
- On the busy machine both versions made 6% of the night in 45 s, and I could not tell them apart. On a quiet one the
  second makes 9% to 10% in 30 s, and the whole night took 383 s on lightly shared cores. Threads that meet 200 times a simulated second need cores of their own.

The Facebook trace was slow for another reason. Its disks never limit anything and have hundreds of streams each, and
every review of a link went over all the streams of all the disks that it touched. A nearly idle disk now changes the one
stream. That took `stock` from 7% of the trace in 100 s to all of it in under three minutes. Each completion still
goes over its whole disk, which is most of what is left.

## Making the baselines strong

- **Varys** with a first-come gate would throttle streams that hold the disk's slots. It admits in its own order, lends
  a waiter's rank to the stream in its way, and ranks streams on the disk as well.
- **Hedera** as published would do nothing here: no flow that shares a disk reaches a tenth of a NIC, and most end inside
  its five-second period. It counts a flow as large from 1 MB and polls twice a second. On lab-degraded that takes 90 s
  where `local` takes 195 s, although it never learns a link's capacity: flows linger on a slow link, so it sees more of
  them there and moves them off.
