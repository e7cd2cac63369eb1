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

A new night with both large and small blocks (`mixed-night`) was first run to compare with [the baseline commit](baseline.md). The makespan was 3%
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

## A second search

We were at 1.14 to 1.52 times the bound, and I expected a better order to close much of that. It does not. Figures here are
at `--tolerance 20ms`, from [experiments/night-tuning](../experiments/night-tuning).

**Where the time goes.** I plotted each night's hottest disks and last jobs. There are two kinds of night.

- *A hot disk.* On seed 1 of `sim-240` it is busy from 150 s to the end. All that it loses, it loses before then, when
  it is one warm disk among dozens: 175 s of its 383 s of work belong to two jobs that appear at 149 and 179 s. Given
  when the jobs really appeared, no order could end the three seeds before 416, 428 and 386 s. Saving 12% means 428 s.
- *A chain.* Harrow's seed 1 ends with a job that waits for another until 3,041 s, and then takes 691 s where it needs 617 s
  alone. Its bound is 2,999 s. `flash` and most random nights end likewise. Which job has a successor cannot be seen, so
  the best guess is to finish many jobs early, which smallest first already does.

**The ceiling.** With no brake and no limit on waits, 43 runs of 28 nights ended 1.1% sooner on average. The mean job was 8%
shorter, and fetches waited up to 589 s. So the limit on waits costs job time, and little makespan.

**Ideas.** One run is chaotic by 2 to 3%, which hides most effects. So each of 1,936 runs, in three batches, drew every
knob at random, and a linear fit gave each knob's effect to about 0.25%. Negative is better.

| Idea | Makespan | Mean job | Kept |
|---|---|---|---|
| An idle disk reads ahead, if it is its host's busiest | -0.3 to -0.8% | 0% | No. 1 GB is 7 s of one disk, and waves need that memory. With 8 GB it gave 2%, and 4% on `sim-240` |
| Lift a shuffle whose own bottleneck nears the night's | -0.6% | +1.3% | No. It trades as feeders do (-0.8%, +1.9%), and cost `lab-degraded` 7% |
| Feeders by degrees, as prices on disks | 0% | 0% | No |
| Each disk prefers shuffles that have least on it | -0.4 to +0.1% | +0.2% | No |
| Line up by the fullest disk | +0.6% | -0.5% | No |
| Keep job order on a shared link | +0.8% | -0.7% | No |
| Brake the least urgent first | +0.2% | +0.4% | No |
| Urgent classes may overtake for 2 s longer each | +0.4% | -1.9% | No. Waits grew 11% |
| Brake 8 s sooner | +1.9% | -0.7% | No |
| Brake a queue's owner 8 to 10 s later | -0.3 to -0.9% | -0.8 to +0.4% | Yes, by 6 s |

**A rule that I removed and had to put back.** Counting a reducer as longer for sharing its link showed no effect in the
fit, and on the Facebook trace it lifted the reducers of every large shuffle, which then all shared the network. Without
it the mean of the first 260 shuffles went from 46 to 33 s (`varys`: 24 s). But no night in the fit had a crowded
receiver, and `sim-storm` went from 96 to 109 s. It now applies where a link has 1.75 times the average load. That keeps
the storm, and gives up part of the trace's gain, since makespan comes first.

**A tenant's burst** aged together and fell overdue together, and another tenant's job then ended at 26 or 50 s by the
seed. Giving old fetches one turn in three before that point cured it on six seeds of six, but cost ordinary nights 1.2% in
job time. So it applies only between the tiers that rules make, and starts later, so as not to slow a priority job. One
seed of the six still ends at 50 s.

## What is left

Seeing which jobs wait for which would be worth most, and cannot be had from outside the framework. Hot disks could also
work further ahead if their blocks could wait in other hosts' memory, which the agents have no way to do.
