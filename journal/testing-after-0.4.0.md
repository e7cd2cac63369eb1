# Testing after 0.4.0

Three models tested 0.4.0 afresh while others mended its known bugs. Each group of fixes then went to a model that had not written it. All ran real processes on two or three cores of a shared machine, so their times say little.
Each find has an entry among [the bugs](bugs/README.md#after-040), or a row in [the known issues](../docs/known-issues.md).

## Fresh tests of 0.4.0

| Part | What held | Finds |
|---|---|---|
| The core | 2.3 million blocks by Spark's own client, none wrong. 2.0 million acknowledged transfers, 869 events and 41 priorities, none lost, under kills, pauses, cuts, loss of power, and empty, old, slow and full disks | 2 |
| YARN and HDFS | NodeManager recovery under MapReduce, Spark and Tez. HDFS with Kerberos and three failovers by ZooKeeper. HDFS 3.0.3 to 3.4.1 on Java 8 | 1 |
| The operator's tools | A change of authority, `replica replace`, growth to five and `replica recover`, under eight losses of power | 11 |

**The two blocks that were once flagged as wrong.** That load ran again with Spark's client: 1,252,874 and 1,040,022 blocks, with deletions, abandoned fetches and faults of agents. Each of the second run's 803 cut connections was for a deleted file: 798 were Spark's own late open after it had sent the header, and 5 the hook's. Plain Spark had 192 cuts in 106,910 blocks. The first run had 133 more, which went once its own registrations were mended.

**The cluster that had no leader for 300 s** did not come again. `PassingFaultsIT` passed whole and unchanged at 90bbcd2e, on three cores of its own: 14 tests and 69 recoveries, the slowest in 33 s.

**Not tested.** `LinuxContainerExecutor`, since neither Debian nor conda-forge gave Hadoop's native programs. Real memory pressure, merged fetches, long uptime, and a real Airflow.

## Tests of the fixes

| Fixes | Finds | Of them, new since 0.4.0 | What held |
|---|---|---|---|
| Steering, hooks and probes | 4 | 1 | An upgrade and back under Spark jobs, with every answer right |
| Installing and removing | 3 | 3 | 0.4.0 to 0.4.1, back, forward and `uninstall --purge` on YARN and HDFS, in one run. 1,635 events, 14 runs, 7 orders to forget, 8 shut-outs, modes and an avoided disk stayed. Of 17 sorts all ended, and 15 could be checked and were right |
| The controller's records | 6 | 5 | 45 faults, with wrong clocks and replicas of 0.4.0. None of 2.6 million transfers, 590 events, 45 priorities and 127 orders was lost, and no controller exited. With a full store in 768 MB, leadership moved again and again |
| Alarms | 11 | 3 | [1,000 made-up nights](messy-weeks.md) with no missed alarm |
| Airflow's events and `estimate` | 9 | 4 | None of 180 events was lost with the leader paused, cut off or killed |
| The scheduler and the NameNode | 2 | 1 | Two shuffles of 170 s with hung and slow disks, cuts and 45 lapses, with every byte right |
| Trial files and inodes | 2 | 1 | |

Most fixes of these finds have not had a tester of their own.

## The scripts of known bugs

They were played at cda2a7cb, three or four at once on five cores.

| Bugs | Right |
|---|---|
| Of the controller's records, and of installing | 8 of 8, and 14 of 14 |
| That failed jobs, writes and servers | 13 of 14. In `avoided-disk-gets-indexes` one output of 140 lay on the avoided disk, for a cause that was not found. At 59f7335d, alone on its cores, it was right three times |
| Mended earlier: failed jobs, lost acknowledgements, crashes and replication | 12 of 12, 10 of 10, 15 of 15 and 15 of 15 |
| Mended earlier: stalls | 7 of 8. `many-applications-hang-agent` had a fetch of 5.7 s, where 5 are allowed. Alone on its cores, its slowest took 0.1 |

No night has been raced since steering's margin fell to 1% of a disk, and the NameNode stopped counting the reads that it has sent.

## Tests that were changed

Those models also read each test that the fixes had changed or deleted. Most are as strict, or tested a mechanism that is gone. These are not:

| Test | Verdict |
|---|---|
| Three tests of shut-outs | Reversed, since [a shut-out now revokes every key](bugs/shut-out-host-returns-by-old-name.md) |
| `BorrowedSpaceTest`, `DataNodeVolumesIT`, `SparkTwinsIT`, `SparkNamesTest` | "A job that fits unsteered fits" became "[with the margin to spare](borrowing-space.md)". Four were weaker than that needed, and were tightened again |
| `RemovalIT`, `NameNodeInstallIT`, the kills of `uninstall` | Looser. Nothing tests that `--delete-hook` refuses while a process has the hook, or a kill amid `uninstall`'s edit of a script |
| `JobNamesTest` | No test asserts the label "(run 2)" any more |
| `LineageFailoverTest` | Two of its lengths are now 0, and no longer check the chain into a sensor |
| The NameNode's two tests of herds | Reversed with the guess that they tested, which is a known issue. Its test of a usual local disk is eased, and `SteeredTwinsIT` tries storage types with a slow disk and not an avoided one |
| `SlowFollowerTest` | Its disk had been made four times faster before it was committed. It still fails without its fix. The first form is back as an expected failure, and it now also checks that the leader neither waits nor stops taking snapshots |
| `PrioritiesTest`'s reused id | It had no second run, so it asked the opposite of the test of eight days, and no fix could have passed both. It now has one, and a new test keeps the priority of a job that writes a lost shuffle again |
| `StrayRunAlarmsTest`'s new leader | It asked only for no alarm, and now asks for the exact forecast. A new test has an outage that begins two minutes after the election, which must hide nothing |
| The other tests of the last fixes | Not read by another |

## Promises that changed

| Was | Now | Why |
|---|---|---|
| A job that fits unsteered still fits | If it has the margin to spare | [No rule can do more](borrowing-space.md) |
| No read goes first to another storage type | It may, if its own type's replica is avoided, hung or dead | That and "an avoided disk is read last" [exclude each other](comparing-replicas.md) |
| `uninstall` stops at a hook option of unknown form | It names the line, leaves it and the jar, and goes on | [It edits only its own lines](editing-a-sites-files.md) |

## Leads

None of these has been shown twice.

- From reading: a backup that is added while its file is still missing also lifts an order with the same pattern that is given meanwhile (`Restorer.lift`). And a replica of 0.4.0 ignores a lift, keeps the order in its snapshot, and puts it in the copies that it later saves.
- Before it moves a file, a task's hook tries the fuller disks too, so one that has hung and is not yet suspected could stall a file that was bound elsewhere.
- On an overloaded machine, an avoided disk got 7 indexes, and 1 read of 60. The advice's lease may have lapsed. `NameNodeInstallIT` failed once there, with an agent that had no lease.
- `install`'s reading of a script misses an early end such as `A=1; return`. A DataNode's spinning disk that its settings omit goes unscheduled on a host of flash. The shorter listing of sockets has not run on Linux 4.18.
- Under TLS a hooked server ended with about 160 more descriptors, 12 of deleted files. `MissingFiles.wasRenamed` may take a migrated copy for a rename.
- At disks of 2 MB/s with a timeout of 10 s, MapReduce retried fetches after agents' faults, and its twins did not.
- Maps of a resubmitted stage count as first attempts, and so are steered. `SparkNames.idIn` tries disks for ids that it then discards. `status` says "advised" beside a task hook of 0.4.0, which gets no advice.
- `mode active --application ","` may widen a trial to every job. `--all` overrides `--host` in silence. `join.site_authority` is read only at a start.
- `install` breaks a hard link to a script, and does not run `hadoop-user-functions.sh`, `~/.hadooprc` or vendors' wrappers. After `uninstall` it does not give the NameNode its block again. A restarted agent forgets that a DataNode has lost its hook.
- While 0.4.0 leads upgraded followers, an event costs its sender seconds. A nearly full leader may keep only part of a large DAG that a follower offers in pieces. `transfers_max` ignores the heap.
- A restart of a YARN master in client mode may count as starting the job over. A retry under another user may leave a failure standing. Editing `jobs` during a source's outage may page.
- A false sensor's edge that 0.4.0 stored outlasts new events. Names of over 200 characters are not tied to their tasks. A skipped index may leave its task running.
- The NameNode may sort an avoided replica behind a stale host. Four blocked opens may stall a disk's checks of the cache. A child DAG's run by day may be learnt as part of the night.
- Nights of 500,000 applications have not been run since the forecast and the store changed.

One find was left: going back to 0.3.1 revives runs that were forgotten by a name with `<weekday>`, which that release cannot match. The way back from this release is to 0.4.0.
