# Doing no harm

Figures are simulated makespans in seconds, at 1 GB unless they say otherwise. "The old scheduler" is that of 95d1f367, before
[the block cache](block-cache.md). Current figures are in docs/performance/read-ahead.md.

## The problem

The block cache won on nights of many waves and lost here and there: on disks whose knee is one, on single jobs, with little memory,
and on real Spark over gentle disks. Each loss had been looked at alone. This time one sweep came first: 150 random single jobs
([experiments/single-jobs](../experiments/single-jobs)), 500 random nights and about 60 scenarios, against every baseline. Sorting it by
loss gave seven causes, of which only the first had been known.

## The causes

| Symptom | Cause | Before | After |
|---|---|---|---|
| Disks whose knee is one | [The gate learnt nothing from loads](disk-gate.md#one-kind-of-sample) | 317 | 249 |
| Plain single jobs read 9 to 43% of their bytes twice | A request for a block that had only been given up counted as a second read of the shuffle, which then started over | 28.6 | 25.9 |
| Real Spark on gentle disks, 5 to 8% behind `local` on busy cores | A job counts as encrypted between its login and its first request. Its first reducers were taken to have read their blocks unseen, and the cache let them go. The emulated disk also read blocks that reducers take straight from the files | 1.05 GB wasted | None |
| `sim-240-1gbit`'s mean job time | Every gang was sent in the first class, past smaller jobs | 62 | 45 |
| A Hadoop job behind slow links | A braked request held a place at each of its disks, the busy one too | 238 | 204 |
| Long blocks behind slow links | A fifth stream was tried too soon | 30.4 | 24.2 |
| One slot on each host | A fetch waited for its unasked neighbours at a nearly idle disk | 16.9 | 14.9 |

Of the 150 single jobs, 18 had been over 3% behind the best baseline, ten of them by over 10%, and the worst by 56%. Afterwards nine were, and
the worst by 5%. Of 200 that had never been run, ten were, and the worst by 11%.

On busy cores the gentle disks' night then took 47.0, 48.0 and 48.5 s, against `local`'s 51.6, 51.9 and 54.1.

The third cause took two guesses. We first blamed the same-host blocks alone, since the waste was about their size. Skipping them changed
nothing. A log of the loads then showed that every host took every early reducer for its own.

## How much is left to gain on the waves

We set the seek time to zero, which is more than any reading ahead can give.

| Seed 1 | waves-a | waves-b | waves-c | waves-e |
|---|---|---|---|---|
| Foreflow | 325 | 280 | 331 | 345 |
| `local`, with no seeks | 294 | 265 | 359 | 344 |
| Foreflow, with no seeks and no reading ahead | 280 | 252 | 290 | 341 |

So saving seeks has at most a tenth left to give, which would be 1.7 times `local`, and twice is out of its reach. The rest has two causes.
Slots are filled in order of arrival, so only a few jobs run at once, and their busiest disks set the pace while 1 GB is under 7 s of one disk's work.
And five of the six nights end with a job that waits for another, which no order can know on a first night. `waves-c` ends 105 to 118 s after one
large job does, at either size of memory.

## What each rule earns

Each was turned off by itself, on four waves nights and about 45 others. Differences under 2% on the waves are noise, even over three seeds.

| Rule | Without it | |
|---|---|---|
| Gangs go in the first class | Nothing on the waves, and 24% less mean job time on `sim-240-1gbit` | Deleted |
| A separate threshold for a fast disk | Nothing | Deleted |
| Reading ahead for critical reducers | 11% on `sim-240-degraded`, up to 28% elsewhere | Kept |
| Lending a waiter's rank to the stream in its way | 3% on large blocks and on weak uplinks | Kept |
| At most two flowing streams | 1 to 3%, and 22% at worst | Kept |
| Earlier partitions first | 1.3% on the small scenarios, and 22% at worst | Kept |
| Only the busiest disks work ahead | 1 to 2% | Kept |
| Gathering, and the delay for backlog and slack | Nothing each. Together 4% on `waves-e`, and 3% at 16 GB | Kept |
| Memory kept for asked blocks, and giving up blocks that were passed over | Nothing | Kept for Spark on a real kernel, where we did not measure them |
| Yielding | Nothing | Kept, since it is the pacing that the controller assigns |

Two changes gained a little. Gangs of a fifth of the memory in place of 30% took about 1% off the waves. No gangs for blocks of 2 to 8 MB took
3.5% off `waves-a`. That rule needs its two conditions. Beside jobs of small blocks it cost `waves-e` 14%, and where shuffles were only
a few times the memory it cost `lab-waves` 6%.

## What did not work

`lab-small-blocks` at 64 MB still takes 45 s against the old scheduler's 37, and 26 against 23 at 256 MB. One gang fills the memory, so every
disk waits for the slowest, and an eighth of the blocks go as single fetches. We tried four designs.

| Design | At 64 MB |
|---|---|
| [Staggered runs](../experiments/staggered-runs), twice as long in the same memory | 18 to 26% slower |
| No single fetches for blocks that a gang will bring | Over ten times slower: hosts wait for each other's memory, and single fetches are what frees it |
| One strict order on all hosts, with nothing held for reducers that have not started | No change |
| A late reducer keeps its gang's first turn | No change |

The last two show that disagreement about the order is not the cause. We suspect the few skewed partitions that fit in no gang, whose reducers
hold memory on the other hosts while they crawl, but did not show it.

The two nights that used to hang are still 4 and 8% slower than under the old scheduler, and 18 and 25% faster than `local`. The old scheduler was
simulated with all of a connection's requests at the gates at once, which a real agent cannot do, so part of that gap may be the model's.

With 16 GB the waves ended 2% later than before these changes and those of the same day to the runs' lengths. We did not find which is to blame.
Harrow's night took 3,802 s against 3,690 before, and 3,724 to 3,924 in four runs of nearly the same code with parts turned off that earn nothing there, or none.
That may be a real loss of a few percent. With 16 GB it took 3,583 s against 3,523, and 24 fetches timed out, where none had in a run a few commits earlier.
`fresh-night` is 3% behind the old scheduler over six seeds, and single seeds of it move by 10% on any small change.

Runs of 12 MB in place of 32 cure some single jobs behind 1 Gbit/s links, where a reducer waits for a whole run. Runs of 20 MB were no better
on the waves, and the length also sets what a real kernel reads, so we left it.

## A test that seemed to have been weakened

`BundlesTest` once wanted the rest of an abandoned Hadoop reply dropped after 11 s, and now allows 62. That hides no loss, because a request
that needs the memory takes it from such blocks at once. A new test shows that.
