# Shared connections, timeouts and random nights

Figures are simulated seconds.

## The problem

At 32c34be every simulated fetch had a connection of its own, and nothing ever timed out. Two faults hid behind that. An
executor's requests waited behind one another in the real agent, for 128 s on idle disks. And a policy could hold a fetch for
minutes at no cost, where Spark would have retried it and then run the maps again.

## Where the sharing goes

| Option | Verdict |
|---|---|
| In each policy's gate | Four copies of one rule, and a baseline could be given a worse one by accident |
| In the reducers: one open fetch for each job and pair of hosts | Simple, but the gate would never see the requests that wait, and seeing them is its chance to choose |
| In the physics: a server sends released blocks one at a time on each connection | Kept. No policy can opt out. The scheduler knows of connections too, so the simulator runs the agent's own rule |

We first forgot that a rate cap slows a whole connection. One test night went from 43 to 83 s under the product, because capped
blocks stood before urgent ones. The agent applies a cap only to a fetch that is alone on its connection, and so does the
simulator now. `varys` had to learn not to give a disk's place to a fetch whose connection is busy.

## Timeouts that cost nothing until they fire

A timer for each fetch would mean two more heap operations on each of Harrow's 45 million. A scan each second would visit about
96,000 connections 3,700 times. Instead each host has one timer, set for its longest-silent connection. Most connections live
for a second, so it fires about every two minutes. `sim-240` under four policies took 45 s of processor against 39 s before, in
one run each on a busy machine.

Spark's idle timer is reset by a request as well as by a byte, so a busy executor's held block can wait for far longer than
120 s without a timeout. We model that as it is, though it is kinder than we expected.

## What it changed

Makespan with seed 1. "Before" is 32c34be. "Shared" is the code just after 0d51d86, whose scheduler is also new, so only `stock`
shows the effect of the connections by itself.

| Night | `stock`, before | Shared | `local`, before | Shared | `foreflow`, before | Shared |
|---|---|---|---|---|---|---|
| `early-reducers` | 790 | 775 | 258 | 258 | 235 | 232 |
| `faults` | 198 | 150 | 70 | 71 | 70 | 70 |
| `few-slots` | 1105 | 1087 | 369 | 372 | 341 | 337 |
| `flash` | 253 | 253 | 253 | 253 | 239 | 238 |
| `forty-hosts` | 320 | 320 | 97 | 98 | 87 | 84 |
| `fresh-night` | 115 | 108 | 41 | 41 | 37 | 34 |
| `knee-2` | 815 | 824 | 261 | 261 | 228 | 228 |
| `knee-8` | 416 | 415 | 190 | 193 | 191 | 192 |
| `lab-degraded` | 217 | 205 | 195 | 189 | 70 | 72 |
| `lab-faults` | 327 | 305 | 100 | 101 | 91 | 92 |
| `lab-night` | 325 | 303 | 92 | 92 | 88 | 88 |
| `lab-small-blocks` | 152 | 150 | 114 | 117 | 22.8 | 21.1 |
| `lab-small-blocks-slow` | 304 | 300 | 228 | 235 | 46 | 42 |
| `leader-at-peak` | 325 | 303 | 92 | 92 | 89 | 88 |
| `mixed-night` | 141 | 131 | 41 | 43 | 37 | 36 |
| `shifting-load` | 575 | 576 | 299 | 302 | 204 | 203 |
| `sim-240` | 1552 | 1479 | 472 | 474 | 464 | 461 |
| `sim-240-12-disks` | 1009 | 1120 | 413 | 414 | 309 | 310 |
| `sim-240-1gbit` | 444 | 443 | 415 | 417 | 366 | 369 |
| `sim-240-2-disks` | 2238 | 2222 | 618 | 617 | 589 | 590 |
| `sim-240-degraded` | 1144 | 1141 | 808 | 811 | 305 | 304 |
| `sim-240-gentle-disks` | 478 | 486 | 413 | 414 | 307 | 311 |
| `sim-240-small-blocks` | 295 | 293 | 242 | 243 | 21.9 | 20.5 |
| `slow-disks` | 1095 | 1093 | 362 | 352 | 347 | 337 |
| `small-blocks-mixed` | 138 | 135 | 83 | 84 | 35 | 37 |
| `small-rule-table` | 601 | 599 | 587 | 580 | 215 | 242 |
| `tiny` | 25.8 | 22.9 | 8.7 | 8.5 | 8.0 | 7.7 |
| `tiny-jobs` | 56 | 56 | 29.8 | 29.8 | 29.0 | 28.6 |

Sharing helps `stock` by up to 11% on the small clusters, where a job has several reducers on each host: a connection is a gate of
one stream. The night with `faults` also has the new retries, and on `sim-240-12-disks` the makespan of `stock` moves by as much
with any small change. `local` moves by 5% or less. The product's one clear loss is `small-rule-table`, by 13%. We did not find
out whether the connections or the new scheduler cost that.

We had expected the product's lead over `local` on `lab-night` to vanish, as it did with the first attempt at shared connections.
It stayed at about 4%. That attempt kept the old agent's rule of one request at a time, which is probably what lost.

Only `local` ever timed out: 775 times on `sim-240-degraded`, 139 on `small-rule-table` and 13 on `slow-disks`. That cost it
almost no makespan.

## Random nights

The first generator drew up to seven jobs of at most 6,000 blocks. We tested the test by putting the read-ahead stall of 32c34be
back, and it was a poor test: it found the stall on 2 nights of 2,000, and on none of the 200 fixed ones. The stall needs
thousands of blocks that are skewed across the size at which a fetch counts as large. One night in five now has such a job, and
the stall shows on 4 nights of the first 600. Three are among the fixed 250.

It also found what nobody was looking for:

| Scheduler | Finding | Seen by |
|---|---|---|
| 32c34be | About a megabyte stays in the cache after its job has ended, on 7 nights of 2,000 | Memory held at the end |
| 9d46a64 | With 12 GB of memory and one block of 9 GB, a deadline expired though nothing was wrong | Deadlines without a fault |
| 9d46a64 | On a disk whose knee is 1, a night took 121 s against 80 s under `local`, and 79 s when told the limit | Deadlines without a fault |
| e509a26 | Under Hadoop with early reducers, the scheduler threw on a run that eviction had just emptied, on 2 nights of 2,000 | The exception |

The two deadline findings ended with every byte delivered. Without the rule that no deadline may expire on a healthy night, both would have
passed. At d1c0468 those two nights pass, and so did 2,000 new ones, from seed 575863179218.

We also ran `local` beside the product on 2,000 of these nights. The product's makespan was 0.88 of `local`'s as a geometric
mean, and over 1.1 of it on 36 nights. That is no assertion, because the worst cases were luck: a night that ends one second
later can run into a fault that lasts 36 s.
