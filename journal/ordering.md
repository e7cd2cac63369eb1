# Which fetch goes first

Cells are makespan / mean job time in seconds, in the simulator.

## The problem

The first planner took shuffles smallest first and lifted reducers that were long for the night. On seed 1 of `sim-240`
that gave 467 / 77 against `local`'s 474 / 99, and a fetch waited 112 s. We printed the planner's own view every few
seconds, for the whole night and then for single jobs and disks, and found four causes. None was the order of shuffles.
The figures in this list are from one or two seeds, as the planner stood then.

1. **Small jobs waited for slots, not for disks.** A 38 GB job had fetched all but one reducer's bytes in 12 s, and then
   stood for 35 s until that reducer got a slot behind eight long, low-priority ones. A 1.7 TB job was waiting for it.
   The planner cannot see a reducer that has not started, but it can see which hosts are full, and hurry the shortest
   reducer on each. On `few-slots` that took the mean from 91 to 74 s.
2. **Reducers pile up at the hottest disk.** They finish everything else and leave one request each there, up to 190 of
   them. No order at that disk keeps a 110 s queue under 60 s, and once the gate served it oldest first, small jobs stood
   in it too. The cure had to be upstream: brake the shuffle elsewhere, which cannot delay it, since that disk sets its
   end. We expected to pay in job time and gained: 480 / 71 with a 114 s wait became 481 / 65 with 46 s.
3. **The hottest disk idled.** It had 84 s of one large job's work and served none for a minute, because that job was last
   in line and braked for another disk. Lifting the shuffle that a critical disk is hungry for took `sim-240-2-disks` from
   638 and 621 s on two seeds to 588 and 574 s, together with somewhat later brakes.
4. **A hot reducer is five disks wide.** 147 GB at 750 MB/s is 196 s, whatever its priority. Staging at the receiver cannot
   help, but the *sources* have 240 GB of cache between them, and know its blocks.

## Rival orderings

Medians of three seeds, with the same gate, paths and brake. The rivals are in `experiments/orderings`.

|  | `sim-240-2-disks` | `sim-240-12-disks` | `few-slots` |
|---|---|---|---|
| Smallest shuffle first | 696 / 101 | 398 / 49 | 358 / 92 |
| Smallest bottleneck first | 697 / 100 | 399 / 49 | 362 / 95 |
| Sincronia, with disks as ports | 686 / 99 | 403 / 48 | 364 / 91 |
| Smallest first, lifting reducers that are long for the night | 626 / 99 | 346 / 47 | 346 / 94 |
| **Slack (kept)** | 578 / 96 | 316 / 44 | 342 / 76 |

The three orders from the literature are within 4% of one another in makespan, and on `sim-240-2-disks` all end the night
11 to 13% later than `local` (616 s), partly because the brake, with no feeders, idles the hottest disk. They rank whole shuffles by mean completion time, and the night is ended by one reducer or
one disk. We kept smallest first as the base because it is the cheapest and no worse.

Taking each part away again:

|  | `sim-240-2-disks` | `sim-240-12-disks` | `few-slots` |
|---|---|---|---|
| Everything | 578 / 96 | 316 / 44 | 342 / 76 |
| Without freeing slots | 576 / 102 | 312 / 46 | 342 / 99 |
| Without feeders | 606 / 93 | 316 / 44 | 331 / 73 |
| Without staging | 584 / 96 | 337 / 46 | 341 / 80 |
| Without lifting a job's long reducers | 588 / 98 | 309 / 44 | 333 / 75 |
| Without lifting the night's | 584 / 96 | 313 / 44 | 339 / 75 |

Freeing slots earns job time, staging earns makespan where a reducer is the limit, and feeders where a disk is. Feeders
cost job time, and on `few-slots` some makespan too; we kept them because hot disks are the common case and makespan is the
main number. The two lifts for long reducers cover for each other on these files, so neither shows alone. With nothing
else, the night's lift is the step from the first row of the rivals to the fourth.

## Feeders against small blocks

A new night with both large and small blocks (`mixed-night`) was first run to compare with `v0.1.0`. The makespan was 3%
better, and the mean job had gone from 10.4 s to 17.5 s. I blamed the lift for reducers that end the night late, since on
a short night every large reducer looks late. Turning it off changed nothing. Simulated, at the file's seed:

| | Makespan | Mean job |
|---|---|---|
| As it was | 38.1 | 17.0 |
| No lift for the night, or for the job | 38.1, 38.2 | 17.0, 16.4 |
| No freeing of slots | 38.2 | 14.7 |
| No feeders | 38.1 | 9.9 |
| `varys` | 38.8 | 10.1 |

A shuffle of small blocks announces few transfers, so no rule could hurry it. Feeders overtook it, and it ended at 25 s
where `varys` ended it at 12. The small jobs ended just as late, as they would if waiting for its 90 reducers' slots.

Dropping feeders costs `lab-degraded` 11% of its median makespan (70 to 78 s). Giving their discount to shuffles with no
transfer at all did nothing, because a few hot partitions were large. Giving it to a running shuffle most of whose reducers
have announced nothing brought seeds 1 to 3 from 15.9, 11.1 and 17.5 s to 9.4, 9.5 and 9.4 s. Six nights of large blocks
gave the same figures as before on all three seeds; Harrow's was not run again. `mixed-night` is no longer held out.

## Tried without gain

| Idea | Result |
|---|---|
| Free two slots on each full host, or start when one is still free | No better in makespan, worse in job time, and waits of 71 to 91 s, as the lifted reducers escaped the brake |
| Slack from each shuffle's projected finish instead of the bytes ahead of it | The same within 1% over three scenarios |
| More even link classes (each 1.5 times the one above, not 2) | Within 3% |
| Brake the owner of a queue before the shuffles that merely touch it | Kept for its logic, but Harrow's backlog at 200 s fell only from 221 to 218 TB. With no brake it is 202 TB |

## What is left

The brake is on or off, and a shuffle that touches several long queues runs only when all are short. Setting rates from a
small linear program should get back most of what it costs. Seeing which jobs wait for which would be worth more, and
cannot be had from outside the framework.
