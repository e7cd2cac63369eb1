# One block cache, and gangs

Figures are simulated makespans in seconds, for seed 1 and 1 GB unless they say otherwise. "Before" is the scheduler of
2cd9e61 in a simulator that already shared connections and charged timeouts. Current figures are in
docs/performance/read-ahead.md.

## The problem

Four mechanisms read ahead, each with its own book, and the end of a read was matched to its owner by comparing ranges.
When two of them read the same block, one took the other's completion and a fetch waited for ever. That hung ordinary jobs
with blocks of 1 to 6 MB on most seeds.

They were also slow. On the six `waves-*` nights the makespan was 354 s against a bound of about 175 s, and 16 GB of memory
gained only 7%. The busiest disk spent a fifth of the night seeking and nearly as long idle.

## The structure

`BlockCache` is the one book. A read into it ends by its handle. Policies only propose ranges, and are asked at the moment
that a disk can take another stream. We considered queueing reads at the gate beside fetches, as before. But then a read can
go stale while it waits, and the gate fills its other places with single fetches that halve the read's speed.

`Fetches.route` works out where a held fetch belongs from the present facts, and is called whenever one of them changes. No
part hands a fetch to another, so there is no hand-over to lose. The first version passed 200 random nights at its first run.

We hoped for a smaller scheduler, and did not get one. It went from 5,100 lines to about 6,400, and from 91 numeric constants
to 119. It now also orders shared connections, deals with stalled readers and queues passes with a real kernel, none of which
it did before. The gate's learning, a quarter of the constants, is as it was.

## What each part gains by itself

Each row turns off one part. The last columns are the geometric means of the change in makespan and in mean job time.

| At 1 GB | waves-a | waves-b | waves-c | waves-e | Makespan | Job |
|---|---|---|---|---|---|---|
| Everything on | 325 | 280 | 331 | 345 | | |
| Before | 350 | 345 | 408 | 432 | +20% | +19% |
| No controller at all | 377 | 360 | 433 | 482 | +28% | +42% |
| No reading ahead | 357 | 423 | 500 | 617 | +46% | +49% |
| No gangs | 304 | 331 | 404 | 435 | +14% | +17% |
| No word from the controller on gangs or transfers (`assignments=false`) | 363 | 310 | 409 | 454 | +19% | +26% |
| No common width | 326 | 284 | 373 | 362 | +5% | +1% |
| No delay for backlog, slack or tier | 325 | 282 | 330 | 363 | +1% | +2% |
| No gathering | 324 | 281 | 329 | 359 | +1% | +1% |
| No working ahead | 324 | 285 | 372 | 355 | +4% | 0% |
| No neighbours | 325 | 277 | 364 | 364 | +4% | 0% |
| No queued fetches | 326 | 281 | 332 | 357 | +1% | +1% |

| At 16 GB | waves-a | waves-b | waves-c | waves-e | Makespan | Job |
|---|---|---|---|---|---|---|
| Everything on | 234 | 218 | 307 | 258 | | |
| No gangs | 242 | 246 | 343 | 352 | +15% | +25% |
| No working ahead | 265 | 242 | 308 | 291 | +9% | +11% |
| `assignments=false` | 235 | 225 | 308 | 260 | +1% | +2% |

`waves-c` ends with one job that starts either early or late, so it jumps between about 330 and 370 on small changes. Read
differences of that size there as luck.

Most of what the controller earns is simply that every host hears of every reducer at once. Its cleverer decisions add a few
points, and with ample memory it hardly matters. `waves-a`, whose blocks are all 2 to 6 MB, is better with no gangs at all.
We did not find a rule that tells it from the others: a limit of 4 MB for gangs made it worse, 371 against 329.

## What we learnt about order

A block is freed only when its reducer asks for it, and the reducer's five fetches are usually stuck at some other disk. So
everything that makes two hosts disagree about the order clogs memory, and the disks fall back to single fetches.

- **Letting any more urgent fetch pass a run** lost nearly all of the gain: 334 and 424 on `waves-b` and `-c`, against 282 and
  334. Letting none pass starved large blocks until they were overdue: 189 against 153 on a small mixed night. So only a fetch
  that no gang will bring passes, or any while all gangs fit.
- **Serving fetches outside gangs first** at the gate looked right, since gangs would bring the others. It cost 9 to 16% on
  those nights. The others are often exactly the fetches that would free the memory.
- **Widths chosen by each host** from its own files left `waves-e` at 436, no better than before. One width from the controller
  gave 415, gangs of 30% of memory in place of 45% gave 363, and gathering gave 345.
- **No reservation for a host's slower disks** gave 353 and 406 on `waves-b` and `-c`. Reserving 30% and 70% were alike.
- **Keeping half the memory for contended disks** cost 6%.
- **Giving up blocks after 8 s** cost 40%. Blocks wait that long routinely.
- **Putting a gang off by the whole of its slack** cost 6%.

An earlier prototype, a whole policy that was told the disks' figures and saw fresh state, admitted gangs centrally against
the cluster's memory. It gained 21% at 1 GB and 32% at 16 GB, and lost 6% on link-bound nights. We gain 16% and 31%. We left
out the central budget, since it needs every host to report each gang's end, and each host's own memory is a budget already.
To see what fresher state could earn, we let the turn be set from every disk's true backlog at that instant. It gained 1%
at best, so the controller uses reports that are a second old.

That prototype also showed what not to build. Pushing blocks to receivers added nothing, and borrowing other hosts' memory 2
points. Copying runs to a host's idle disks gained 1% once writes were modelled. Striping a host's disks took `sim-240` from 437
to 267 s, which is why the status page advises it.

## Working ahead

At first any idle disk read any block ahead. That gained on Hadoop, 66 s against 83 on `hadoop-disks`, but cost
`small-rule-table` 5% and Harrow's night 4%, both of which have large blocks and busy links. We did not find the cause. With
only blocks of up to a 128th of the memory, `small-rule-table` ends 4% sooner than before, and Harrow's night as before. Letting all of a host's disks work
ahead, or only its very busiest, each cost 3% at 16 GB.

## Mistakes

- The estimate of whether a disk seeks was first taken from each load alone. Of two that overlap, the second seems to take no
  time, so spinning disks were taken for flash, and we tuned for a while on a cache that was mostly off.
- A fetch that waits behind others on its connection is not at the gate. With four hosts, that left disks idle while dozens of
  fetches wanted them, which is why queued fetches are read ahead. Such a fetch could also wait for six minutes behind blocks
  of a low class. The stream in its way now rises to the top class, and the longest wait on that night is 90 s.
- A disk whose first samples all had two streams never learnt that one is faster: 120 s against `local`'s 80 on a random night.

## Where it still loses

- **Very little memory.** `lab-small-blocks` took 37 s before at 64 MB and takes 48, and 23 s against 26 at 256 MB. Admitting one
  partition at a time uses a small memory better than whole gangs do. Putting gangs off made it 63, so none is put off when
  memory holds only one.
- **One job on a few hosts** with blocks of a few MB, as in the two nights that used to hang, is 4 to 10% slower than with the
  old scheduler's cure alone.
- **Two nights of the five with large blocks** end later than before: one by 4% at 1 GB, and a link-bound one by 6% at 16 GB.
  `fresh-night` is 11% and 8% slower on seeds 1 and 2, and 2% over six seeds. We found no single cause.
- **Disks whose knee is one.** `local`, which is told the knee, takes 264 s on such a night against our 317. Reads into the cache
  teach the gate nothing, and overlap with fetches. Forbidding that gained 2.5%, and cost 8% with little memory.

## The baselines

Fixed read-ahead and rehashing now wrap the product's gate from `lab/baselines`, through the interface that the agent calls.
The product no longer rehashes when it has no controller, which only the emulated fabric could do. `local` became 3% slower on
the `waves-*` nights, 452 s against 438. The simulator had let all of a connection's requests take places at the gates at once,
which the real agent never did, and now runs the agent's rule.
