# With one slow disk among two survivors, an election does not end

**Found by** a test of [the fix for election timers](slow-disks-election-never-ends.md), model-run.

**How it showed.** One follower of three took 1 s to sync, and the leader was killed. Nobody led 65 s and 125 terms later, in 2 of 2 runs. With both survivors that slow, one led within 2.2 s. With syncs of 0.6 s it took 3.9 s.

**Cause.** A candidate's timer allows for its own syncs only. One with a quick disk stands again twice a second, so the slow vote is always for a term that is over.

**Fix.** No timer ends a candidacy any more. When its timer runs out, a candidate holds a trial for the next term, and stands again only once a majority has granted that.
A replica answers in order and after its syncs, so their votes have come by then. That needs no guess of anybody's disk and no new message. `Elections` has the rules:

- A replica that has voted neither stands nor helps another to, until a timeout after its vote has left the disk.
- A replica that gives way to another's trial waits for two of its own syncs. The other is silent while it stores its term, and a rival used to stand in that silence.
  A replica with a quick disk does not wait, so a slow candidate holds up no quick majority.
- A late answer to the last term's trial is not counted. MicroRaft counted it, and a voter then stood against its own candidate.

The first rule and the trial alone made five equally slow replicas worse: the median went from 9 s to 29 s. The third did not help that, and the second did.
Earlier, doubling the timer at every round had passed one test and not the other, and would have kept a quorum that had come back waiting.

These are simulated times from the cutting off of the leader until another has committed an entry, in ms, as median and longest. Runs ended at 60 s.
There were 400 seeds for the first four rows. The rest had 100 before and 40 after.

| The survivors' syncs take longer by, in ms | Before | After |
|---|---|---|
| 0, 0 | 300, 415 | 300, 345 |
| 0, 0, 0, 0 | 295, 590 | 295, 455 |
| 20, 40 | 395, 510 | 395, 445 |
| 10, 20, 30, 40 | 385, 1,180 | 380, 590 |
| 0, 0, 1,000, 1,000 | None led | 4,295, 8,740 |
| 400 on all four | 1,725, 18,035 | 1,500, 2,640 |
| 1,500 on all four | 9,310, none led | 4,825, 11,140 |
| 5,000 on all four | 35,300, none led | 15,320, 39,140 |
| 0, 5,000 | None led | 10,315, see below |

With syncs of 5 s on the only voter, the election ends, but the winner often resigns before that voter has caught up, and wins again. In one run of 40 nothing was committed
within 60 s. The likely cause is that the voter is storing a snapshot, which its notes do not count as a sync. No lease would last on that disk.

**Cost.** A split vote takes one more round trip, and its timer is half as long as it was.

**Test.** `HandoverTest.anElectionEndsThoughTheOnlyVoterHasASlowDisk`, `anElectionEndsOnUnequalDisks` and `aQuickMajorityDoesNotWaitForASlowCandidate`.
The last guards against a cost of the fix, and passes without it. Its first limit, 600 ms, was a guess that the code before the fix also misses: over its 20 seeds the longest times are 685 ms before
and 705 ms after. At the promised 1 s it fails if a replica with a quick disk waits for a slow candidate's syncs.
