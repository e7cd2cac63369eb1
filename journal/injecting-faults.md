# Injecting faults without root

## Cuts

Dropping packets needs root. The fabric's own links can lose packets by themselves, but the controllers' connections are
plain TCP. Closing them would be too kind, because a reset tells both ends at once and a partition tells nobody. So a
scenario with a cut routes each pair of nodes through a relay in the launcher, which simply stops reading in one
direction. What was sent arrives late after the heal, which is the case that epochs and nonces exist for. Scenarios
without cuts get no relay, and so no extra hop.

## What `kill: .../agent` means

The scenario format says that the target is down for `for`, and the product says that a supervisor replaces it at once.
Killing only the agent would quietly shorten every such fault to about a second, and killing both would never test the
supervisor's recovery. The lab kills the agent and freezes its supervisor for `for`, so the outage is at least as long as
stated and the restart is the product's own.

## The soak

Random faults overlap freely except where the product stops on purpose: two damaged controller disks at once, or three
failures of one agent in 30 s. Drawing those would end the useful part of a soak early. They have tests of their own.

The first soak broke off after 194 faults, when a controller refused its log as damaged in the middle. The fault was the
injector's. `tear` took the newest file by modification time, and after a `rewind` had copied the files that was not the
log's end. It now asks the storage code where the last record ends. The same seed then ran through.

That rerun had no violation, but it proved little: on a machine with a load average of 130, leases hardly held and 1% of
the bytes were placed. A soak counts only with `chunks_steered` and `transfers_across_failovers` beside it.

On a quiet machine the same seed reported eight agents steering up to 987 ms after a follower was killed. The lab had
marked that kill as taking the quorum, because it came while all three controllers were muted. But controllers cut off
together still reach each other, and when the cut healed the same leader rightly went on. The mark was wrong, and the
checker had a gap beside it: a quorum lost to two faults returns when either heals. With both put right the same history
passes at 157 ms. The rule that no chunk outlives its lease, which needs no marks, had held throughout.

A fourth run, on cores with a load average over 150, reported acknowledged transfers lost. Controllers there took over
100 s to start, while the soak allowed 4 s between damaged disks. So it wiped one holder of some entries and rewound the
other before either had caught up, which is past what any replication can survive, and the checker was right to notice.
A time allowance was the wrong tool: the lab now asks the replicas, and damages no disk until all have caught up.

The same run found a real gap. After an overloaded leader refused a report, the agent's next offer could wait behind a
slow report of endings, and that wait was not timed. Agents steered up to 232 ms after the offer was due. The clock now
starts when the retry is due (`RefusalTest`). Starving the machine was useful: no quiet run had shown it.

A later soak broke off because the lab gave a controller one second to end after its full disk was freed. This one met the
full disk as it started, and reported it only after warming up, 2.25 s after the disk was freed. Waiting for its end would
hang on a controller that never wrote during the fault, and killing it would hide one that fails to end. So the lab restarts
that life whenever it ends, if it has logged `No space left` (`ProcessesIT`). The same seed then ran through.

## What only a power loss found

`kill -9` keeps the page cache. On separate machines whose unsynced writes could be dropped, the controllers came through
every power loss, but a host did not: its agent had written its admin token without a sync, found the file empty, and
refused to start. After 120 s, 22 of 34 jobs failed. The token and the mode are now written to a draft, synced and renamed.
The same faults then failed no job.

That host also lost its unsynced shuffle files, so 25 maps ran again, as they would under Spark.
