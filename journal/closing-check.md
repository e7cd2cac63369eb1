# The closing check

Nonces had moved beside TLS, a new leader's planner had new deadlines, the gate's holds had changed, the replica had been refactored, and the agent's loop had begun to read its hooks' pipes itself.
A model that wrote none of that listed the promises, struck every kind of node under load, and judged the record with [a judge of its own](../experiments/closing-check). It also read every changed test.

**Power cuts found two faults, and one of them lost acknowledged transfers.** Both are mended. On the final code every answer was right, nothing acknowledged was lost, and no fault of Foreflow's own nodes failed a fetch.
One run of 17 broke a limit on time, by a known issue.

## What it found

No earlier rig had dropped a real file system's unsynced writes. They copied a paused process's directory, which keeps whatever is in the page cache. Here each log lies on ext4, on a device of its own.
The device is stopped, the process is cut off and killed, and the device comes back with only what had reached it.

1. **A replica built on files that it had not synced.** At a start it synced only its newest log file. A directory that has just been restored or copied is all in the page cache, so a power cut soon afterwards emptied
   the older files, and the entries acknowledged since were of no use. `five` met this by chance, in two replicas. `restore` then copied all three directories, with no entry missing: after the cut none could start, so the whole ledger was gone.
   Release 0.2.0 has the same code. Since 6796cf34 a start syncs every log file and snapshot. `DiskStorageTest` watches the syncs.
2. **A controller whose own key file was empty never started again.** That had the same cause. It exited with 2, which systemd does not restart, and the other four had no leader, since a majority that restarts waits for every replica.
   The key and its certificate can be made again, and since 309759de they are. `SigningTest` has four forms.

Both tests failed before their fixes. The rig's restore could have been made to sync, which would have hidden both faults, but an operator's `cp` does not sync either. `five` and `restore` passed afterwards, unchanged.

Three more observations are left as they are:

- **A marked packet left 4 s after its lease,** in the final `lab`. It was one packet, 5 ms after its whole host woke from a pause. That is the known issue of a paused server's sockets, which `LastMarksIT` shows. `foreflow check` excuses it.
- **A marked packet left at 205 ms,** in `lab-relays` at 8af90826 and a load of 105. That fits the known issue of a hook with no core.
- **One hold lasted 59 s,** in `spark-tls` at b5074d29, on disks of 10 MB/s that were busy throughout, just after the other host had been killed. That is within the minute, but four times the longest of any other run, and three later runs did not repeat it.
  The rig evicts every file each second, and in another run a host read 114 MB while it served 8. Reading lost pages again is therefore the likely cause, but that was not shown.

## The final runs

These ran at 1648b4e3. The load is the machine's as each ended, on 32 cores that other work shared, so none had a quiet machine. The judge excuses no stall.
**Owed** counts a transfer, or its destination, once for each new leader that had to know it. The last four columns are the worst times, in ms:

- **Lease:** from a fault to the end of the last lease that it should end. The limit is 200.
- **Mark:** from the last answered nonce to a marked packet on the wire. The limit is 200.
- **Release:** from an agent's death or pause to when a request was last seen held by a thread that was free. The limit is 200. Time in which that thread is stuck is taken for a wait for its disk.
- **Failover:** from a leader's fault to the last new lease, in the 47 cases with no other fault at that time. The limit is 1,000.

| Run | Load | Faults | All right | Leaders | Owed | Lease | Mark | Release | Failover |
|---|---|---|---|---|---|---|---|---|---|
| `spark` | 58 | 75 | 18 answers | 13 | 160 | 153 | 141 | 147 | 273 |
| `spark-tls` | 59 | 85 | 17 answers | 14 | 133 | 152 | 156 | 133 |  |
| `hadoop` | 58 | 66 | 7 answers | 13 | 503 | 150 | 132 | 146 | 253 |
| `hadoop-tls` | 39 | 63 | 6 answers | 12 | 613 | 147 | 138 | 144 | 246 |
| `tez` | 37 | 39 | 10 answers | 12 | 29 | 150 | 81 | 147 | 270 |
| `tez-tls` | 58 | 46 | 10 answers | 12 | 57 | 154 | 82 | 150 | 256 |
| `raw` | 33 | 43 | 10,863 blocks | 16 | 2,576 | 149 | 158 | 133 | 209 |
| `lab` | 101 | 18 | 120 reducers | 9 | 812 | 148 | 4,024 |  | 440 |
| `lab-relays` | 106 | 7 | 108 reducers | 2 | 11 | 16 | 160 |  |  |
| `three` | 46 | 92 |  | 25 | 125,172 | 156 |  |  | 238 |
| `five` | 115 | 145 |  | 33 | 168,039 | 152 |  |  | 280 |
| `direct` | 34 | 117 |  | 24 | 115,370 | 153 |  |  | 252 |
| `failovers` | 52 | 31 |  | 30 | 252,918 | 154 |  |  | 575 |
| `power` | 77 | 9 |  | 6 | 13,434 | 133 |  |  | 300 |
| `restore` | 26 | 5 |  | 5 | 15,276 | 127 |  |  | 297 |
| `dead_disk` | 36 | 2 |  | 3 | 15,528 | 0 |  |  | 303 |
| `amnesia` | 119 | 4 |  | 6 | 10,548 | 90 |  |  | 315 |

No node took an older epoch in 350,929 messages, and none followed a deposed leader. All 53 jobs and applications ended well. The longest hold took 13 s, and none waited 2 s while its host's disks were idle.
Fetches failed only once a shuffle server or its host had been killed or cut off. So a run of jobs strikes Foreflow's nodes first, when a single retry fails it.

`snapshot`, `shut_out` and `enrolment` passed at b5074d29, and were not repeated.

## That the judge can fail

- `plant.py` spoils a record in 27 ways, such as one lost transfer, one wrong checksum or a release at 201 ms. The judge noticed each, in every one of four final records that it fitted.
- `unsynced` runs real controllers whose `fsync` does nothing. The judge fails it, which also shows that the power cut does drop writes.

The judge was wrong five times in its first runs, and was put right before the final ones:

| It complained of | But |
|---|---|
| A block that failed several times | Spark repeats a failure for each earlier one of its stream |
| An exception in a hook's log | That is how a hook says that its agent has gone |
| A lease 863 ms into a fault | An agent had ended on SIGTERM, and the judge joined its lease to its successor's |
| A release after 1,230 ms | The server's thread was stuck from 133 ms on, and the agent was back before it returned |
| A 67th map of 66 | The job's master had logged a speculative copy |

## The promises, against 9b87c53a

The brief's and the manual's promises were compared with today's pages. Those of the proxy, the supervisor, `drain` and rate caps went with their mechanisms, as did a relay that outlives its agent. These had become weaker:

| Promise | Outcome |
|---|---|
| No hold lasts a minute. Time behind the network or another disk's block is now left out | [No order avoids that wait](last-limit.md). The guarantees now say all that is left out |
| No fetch is overtaken past 46 s. A swamped disk had begun to finish whole connections first | That rule is gone. Short blocks that keep a quiet connection alive [still overtake](quiet-connections.md) |
| A set `streams_per_disk` is kept. An agent that was short of cores had begun to hold nothing | It now keeps a set limit. That one line has no test |
| Every job ends, and no fetch waits 5 s at an idle disk. Both had left the guarantees | They are back |
| A shut-out is never forgotten. Where hosts join by token, it goes if the whole log does | The guarantees say so. A topology file keeps the old promise |
| A relay reads no message. It now sees the counts in requests for a lease | The page says so. It still cannot forge one |

Three of the "limits of the design" were bugs. A controller now adds threads as hosts join. An agent's lapse as it moves to a relay, and a restored node that admits a shut-out operator, are known issues with tests.

## Changed tests

Every change to an existing test or judge from 9bbfe0c1 to 1648b4e3 was read. `HoldAudit` and the lab's checker did not change, and most of the rest only follow moved code.

| Change | Reading |
|---|---|
| The failover audit's judge owes a leader only what earlier terms acknowledged | Sound. A deposed leader cannot know a later term's transfers, and every later leader is still held to them. The first form was never committed, so only its description could be compared |
| It dates the loss of all disks from when all replicas had died | Sound. It excuses only what was acknowledged before the disks were emptied |
| `CertificateChangeIT` counts a node's reloads from the start of a step | Sound, since controllers pass changes on. It no longer shows that each node read its own `authority.pem`, but its assertions of the outcome are the same |
| `RandomNightsTest` | Stricter: two expected failures now pass, and two seeds are new. One has the allowance that the random sweep already had |
| `InheritanceTest` | Stricter: 200 ms, where a new planner had seconds |
| `RelayTest` and `DriverPodsTest` | Each follows a better behaviour, and asserts more |
| `HookDoorTest` awaits an empty directory that it used to expect at once | Looser in time only. The names are now deleted off the loop |
| A case each of `SwampedDiskTest` and `SealTest` is gone | Each came after 9bbfe0c1, and went with its code |
| The storm's load generator | It has the same workload and checks, but more cores and a warm-up with failovers, so its figures do not compare with earlier ones |
| The simulator takes a query's application to have fetched before | That favours Foreflow for an application's first query |

## Not judged

- A drive's own volatile cache, and power cuts of agents' state or shuffle disks.
- More than 12 agents, real switches, and the brief's 50 ms, which [the storm](../docs/performance/storm.md) measures.
- Holds near their last limit, a set `streams_per_disk`, and a wait at one idle disk beside a busy one.
- The promises of operators' commands, forecasts and the lab were only read. Durability, epochs and leases rest on the nodes' own histories, which no client can see.

## A test for each fault that release 0.2.0 mended

Of 173 faults, 146 can still occur in some form. Each test below passed in a full run of the tests at 6a820f5c. Five were missing. Four of those failed when their code was broken on purpose, and the health script's was not tried so.
Most others were matched by their entries and their names, and were not broken again.

| Faults | Test |
|---|---|
| [second-move-forgotten](bugs/second-move-forgotten.md) | `MovesTest.theLatestMoveOverridesEveryEarlierAddress` |
| [replaced-machine-returns](bugs/replaced-machine-returns.md) | `ReplacingTest` |
| [replace-back-skips-floor](bugs/replace-back-skips-floor.md) | `ReplacingTest.aNameThatPointsBackDoesNotReviveTheReplacedProcess` |
| [old-move-comes-back](bugs/old-move-comes-back.md) | `MovesTest` |
| [replaced-machine-hides-dead-successor](bugs/replaced-machine-hides-dead-successor.md) | `ReplacingTest.aReplacedMachineThatKeepsCallingDoesNotHideItsDeadSuccessor` |
| [k9-lone-replica-of-old-release](bugs/k9-lone-replica-of-old-release.md) | `MembershipTest.aDirectoryThatNamesNoMembersLeadsAloneOnlyOnceThatIsConfirmed` |
| [upgraded-cluster-stays-nameless](bugs/upgraded-cluster-stays-nameless.md) | `NamingTest` |
| [k10-old-majority-unnoticed](bugs/k10-old-majority-unnoticed.md), [emptied-cluster-never-followed](bugs/emptied-cluster-never-followed.md) | `GoingBackTest` |
| [recover-reuses-epoch](bugs/recover-reuses-epoch.md) | `TermsTest` |
| [restarts-fill-the-quota](bugs/restarts-fill-the-quota.md) | `DiskStorageTest` |
| [healed-log-refused-later](bugs/healed-log-refused-later.md) | `SegmentLogTest.aLogThatLostItsOnlyBegunFileStartsAgainAndAgain` |
| [recover-as-root](bugs/recover-as-root.md) | `OperationsTest.recoverRefusesAUserWhoseFilesTheReplicaCouldNotWrite` |
| [newcomer-switches-format-early](bugs/newcomer-switches-format-early.md) | `ProbingTest.aNewcomerThatHoldsNoPlaceCannotReplaceTheHoldersNote` **(new)** |
| [redial-no-descriptors](bugs/redial-no-descriptors.md), [redial-no-descriptors-agent](bugs/redial-no-descriptors-agent.md) | `FailedDialTest` |
| [grown-cluster-unreachable](bugs/grown-cluster-unreachable.md) | `GreetingTest` |
| [woken-follower-says-ready](bugs/woken-follower-says-ready.md) | `ReadinessTest.aWokenFollowerIsNotReadyWhileItIsBehind` |
| [leader-cut-off-from-agents](bugs/leader-cut-off-from-agents.md) | `UselessLeaderTest` |
| [stuck-leader-keeps-office](bugs/stuck-leader-keeps-office.md), [blocked-log-stalls-leader](bugs/blocked-log-stalls-leader.md) | `UselessLeaderTest.givesWayWhenAThreadIsStuck` |
| [leader-that-cannot-append](bugs/leader-that-cannot-append.md) | `UselessLeaderTest.aReplicaThatIsElectedWithAStuckThreadGivesWay` |
| [k14-stuck-plan-is-followed](bugs/k14-stuck-plan-is-followed.md) | `ControllerTest.commitsRenewNothingOnceThePlannerIsStuck` |
| [one-host-replay-loop](bugs/one-host-replay-loop.md) | `EarlierTransfersTest.aSecondsWorthOfOneHostsTransfersCostsNoHostItsLease` **(new)** |
| [old-shuffles-stall-planner](bugs/old-shuffles-stall-planner.md) | `LargeInputsTest.theCostOfShufflesGrowsOnlyWithTheirNumber` |
| [high-rack-number](bugs/high-rack-number.md) | `LargeInputsTest` |
| [ledger-overshoots-transfers-max](bugs/ledger-overshoots-transfers-max.md) | `ControllerTest.theLedgerIsFilledToItsLimitAndNoFurther` |
| [ended-transfers-never-reconcile](bugs/ended-transfers-never-reconcile.md), [recover-leaves-ended-transfers](bugs/recover-leaves-ended-transfers.md) | `ControllerTest.aLedgerThatHasGoneBackLosesWhatHasEndedSince` |
| [removed-host-never-cancelled](bugs/removed-host-never-cancelled.md) | `ControllerTest.aHostThatHasLeftTheTopologyIsGivenUp` |
| [topology-update-renumbers-racks](bugs/topology-update-renumbers-racks.md) | `RackTableTest.onlyTheHostThatMovedChangesItsRack` |
| [topology-update-retires-live-host](bugs/topology-update-retires-live-host.md) | `RackTableTest.aHostInServiceKeepsItsEntryFromARetiredLineOfItsName` |
| [topology-update-keeps-dead-host](bugs/topology-update-keeps-dead-host.md) | `RackTableTest.anAddressThatHasPassedToAnotherNameIsAnotherHost` |
| [renumbering-taken-at-restart](bugs/renumbering-taken-at-restart.md) | `TopologyWatchTest.aFileThatRenumbersHostsIsIgnoredAtAStart` |
| [topology-escape-kills-watcher](bugs/topology-escape-kills-watcher.md), [topology-not-read-after-chmod](bugs/topology-not-read-after-chmod.md) | `TopologyWatchTest.outlivesAnEscapeThatNamesNoCharacterAndAListenerThatFails` |
| [relays-ignore-topology](bugs/relays-ignore-topology.md) | `RelayTest.anAgentTakesUpTheRelaysOfANewTopology` |
| [relay-leads-to-replaced-controller](bugs/relay-leads-to-replaced-controller.md) | `RelayTest.aRelayWhoseHostHasAnotherAddressForTheControllerIsPassedBy` |
| [topology-differs-live](bugs/topology-differs-live.md) | `ControllerTest.topologiesAreComparedAgainWhenEitherChanges` |
| [topology-address-differs-unseen](bugs/topology-address-differs-unseen.md) | `TopologyCheckTest.anotherAddressOrARetirementIsADifference` |
| [supervisor-down-fails-job](bugs/supervisor-down-fails-job.md), [dead-supervisor-looks-healthy](bugs/dead-supervisor-looks-healthy.md), [paused-agent-never-bypassed](bugs/paused-agent-never-bypassed.md) | `HeldReducersIT.noFetchFailsWhenTheAgentOutstaysTheJobsTimeoutOrFallsSilentOrLeaves` |
| [health-script-drains-cluster](bugs/health-script-drains-cluster.md), [removal-fails-yarn-nodes](bugs/removal-fails-yarn-nodes.md) | `ArchiveIT.theHealthScriptThatEarlierNodeManagersCallPassesWithNoAgent` **(new)** |
| [drain-cuts-kept-reply](bugs/drain-cuts-kept-reply.md), [restart-cuts-kept-reply](bugs/restart-cuts-kept-reply.md), [supervisor-restart-cuts-reply](bugs/supervisor-restart-cuts-reply.md), [resumed-reply-gives-up](bugs/resumed-reply-gives-up.md), [restart-cuts-encrypted-reply](bugs/restart-cuts-encrypted-reply.md) | `HadoopIT.aSlowReadersReplyIsMarkedAndGoesOnUnmarkedWithTheNextAgent` |
| [stopped-reducers-block-hadoop](bugs/stopped-reducers-block-hadoop.md) | `HadoopRepliesTest.slowReadersKeepNeitherMemoryNorPlacesFromAnotherJob` |
| [several-maps-pass-the-gate](bugs/several-maps-pass-the-gate.md) | `HadoopRepliesTest.noDiskGetsMoreStreamsThanALimitThatWasSet` |
| [first-requests-pass-the-gate](bugs/first-requests-pass-the-gate.md), [slow-first-reply-opens-the-gate](bugs/slow-first-reply-opens-the-gate.md) | `HadoopIT.eachMapOfAnAuthorisedRequestWaitsForItsOwnRelease` |
| [kept-connection-passes-the-gate](bugs/kept-connection-passes-the-gate.md) | `HadoopIT.aKeptConnectionsHeldReplyTricklesItsHeaderAndReadsNoBlock` |
| [local-dirs-one-a-line](bugs/local-dirs-one-a-line.md), [site-file-with-doctype](bugs/site-file-with-doctype.md) | `FrameworkConfTest.hadoopsListsMayBeOneALineAndUseADoctypesEntities` |
| [k1-one-kill-aborts-a-job](bugs/k1-one-kill-aborts-a-job.md), [drain-limit-aborts-a-job](bugs/drain-limit-aborts-a-job.md) | `HookFaultsIT.aFewFaultsFailNoFetch` |
| [small-block-kills-agent](bugs/small-block-kills-agent.md) | `SchedulerLimitsTest.anExceptionReleasesWhatIsHeld` |
| [empty-block-hangs-agent](bugs/empty-block-hangs-agent.md) | `PageCachePathTest.aBlockOfSizeZeroGoesAtOnce` |
| [wide-fetch-hangs-agent](bugs/wide-fetch-hangs-agent.md), [many-streams-hang-agent](bugs/many-streams-hang-agent.md) | `PageCachePathTest.theWorkForOneFetchDoesNotGrowWithTheOthers` |
| [full-memory-poisons-shuffle](bugs/full-memory-poisons-shuffle.md) | `PageCachePathTest.aShuffleThatBeginsWithNoMemoryIsReadInRunsOnceThereIsSome` |
| [push-deadlocks-connection](bugs/push-deadlocks-connection.md) | `FetchesIT.mergedChunksAreToldAndPushedBlocksAreNot` |
| [abort-resets-new-connection](bugs/abort-resets-new-connection.md) | `PausableEpollTest` |
| [slow-readers-hold-idle-disk](bugs/slow-readers-hold-idle-disk.md), [long-blocks-lock-the-gate](bugs/long-blocks-lock-the-gate.md) | `PageCachePathTest.slowReadersOfLongBlocksKeepNoOtherJobFromTheDisk` |
| [small-blocks-starve-long-ones](bugs/small-blocks-starve-long-ones.md) | `PageCachePathTest.smallBlocksHoldNoLongOneForAMinute` |
| [overdue-fetch-holds-connection](bugs/overdue-fetch-holds-connection.md) | `FetchesTest.anOverdueFetchKeepsNoOtherFromAnIdleDiskAndGoesAsSoonAsItsOwnHasAPlace` |
| [hung-disk-locks-a-healthy-one](bugs/hung-disk-locks-a-healthy-one.md) | `PageCachePathTest.fetchesBehindAHungDiskKeepNoOtherJobFromAHealthyOne` |
| [k7-deleted-shuffle-closes-busy-connection](bugs/k7-deleted-shuffle-closes-busy-connection.md) | `MissingFilesIT.aFileThatIsDeletedDuringAHoldFailsNoOtherFetch` |
| [memory-limit-passed](bugs/memory-limit-passed.md) | `PageCachePathTest.blocksThatAreAskedForStayWithinTheMemory` |
| [vanished-host-keeps-socket](bugs/vanished-host-keeps-socket.md) | `LeaksIT.heapThreadsAndDescriptorsStayLevel` |
| [k15-one-job-takes-all-watches](bugs/k15-one-job-takes-all-watches.md) | `TreeWatcherTest.oneApplicationsDirectoriesLeaveRoomForTheNext` |
| [k15-links-escape-the-quota](bugs/k15-links-escape-the-quota.md) | `TreeWatcherTest.remembersOnlySoManyOfAnApplicationsFilesThoughTheyAreAllOne` |
| [observe-drops-pages](bugs/observe-drops-pages.md) | `SchedulerLimitsTest.onlyAnActiveAgentDropsPages` |
| [spills-of-other-jobs-are-read](bugs/spills-of-other-jobs-are-read.md) | `SparkAdapterTest.leavesAloneTheFilesOfAJobThatDoesNotUseIt` |
| [tenant-with-one-big-job](bugs/tenant-with-one-big-job.md) | `JobRulesTest` |
| [spill-on-hung-disk-stops-agent](bugs/spill-on-hung-disk-stops-agent.md) | `SpillReadAheadTest.neverMapsASpill` |
| [hung-disk-blocks-replacement](bugs/hung-disk-blocks-replacement.md) | `HungDiskIT.aSuccessorServesBesideAnAgentThatCannotEnd` |
| [paused-agent-escapes-new-supervisor](bugs/paused-agent-escapes-new-supervisor.md) | `HookDoorTest.aSecondAgentIsRefusedUntilTheFirstHasGone` |
| [upgrade-through-path-link](bugs/upgrade-through-path-link.md) | `ArchiveIT.theCommandRunsFromItsOwnReleaseAndKnowsTheLinkToIt` |
| [command-reaches-wrong-agent](bugs/command-reaches-wrong-agent.md) | `CommandsTest.anotherHostsAgentIsLeftAlone` |
| [mode-waits-for-hung-state-disk](bugs/mode-waits-for-hung-state-disk.md) | `HungDiskIT.eachModeAppliesAtOnceThoughNoneCanBeSaved` |
| [late-address-old-settings](bugs/late-address-old-settings.md) | `ListenExceptionTest.onlyAnAddressThatMayBeLateIsTriedAgain` **(new)** |
| [env-exported-by-command](bugs/env-exported-by-command.md) | `ShellVariablesTest` |
| [health-misses-frozen-service](bugs/health-misses-frozen-service.md), [forwarder-hides-dead-service](bugs/forwarder-hides-dead-service.md) | `HooksTest.aServiceThatFreezesOrEndsIsAProblemButAnExecutorIsNot` |
| [status-takes-silence-for-no-problem](bugs/status-takes-silence-for-no-problem.md) | `CommandsTest.noAnswerIsNotTakenForNoProblem` |
| [doctor-passes-frozen-service](bugs/doctor-passes-frozen-service.md) | `DoctorTest.failsForARunningAgentWhoseServiceIsSilent` |
| [hung-device-is-never-named](bugs/hung-device-is-never-named.md) | `BlockDeviceTest` |
| [demo-out-deletes-logs](bugs/demo-out-deletes-logs.md) | `UsersFilesTest` |
| [forget-prefix-drops-all](bugs/forget-prefix-drops-all.md) | `StoredRunsTest.forgettingByTheStartOfANameKeepsTheOtherJobs` |
| [rule-prefix-takes-all](bugs/rule-prefix-takes-all.md) | `StoredRunsTest.whatAllIdsShareMatchesNoJobOfAnotherName` |
| [wrong-clock-ends-learning](bugs/wrong-clock-ends-learning.md) | `ForesightTest.whatIsForgottenOrOldStaysAwayThoughItIsListedAgain` |
| [oldest-night-cut-short](bugs/oldest-night-cut-short.md) | `StoredRunsTest.theOldestNightStaysWholeWhileTonightsJobsRun` |
| [shut-out-misses-deployed-certificate](bugs/shut-out-misses-deployed-certificate.md) | `CurrentCertificatesTest.aShutOutNeedsNoRecordOfTheCertificate` |
| [two-shut-outs-lose-one](bugs/two-shut-outs-lose-one.md) | `CertsIT.everyShutOutHoldsWhenSeveralRunAtOnce` |
| [half-copied-authority-readmits](bugs/half-copied-authority-readmits.md) | `CurrentCertificatesTest.noCutOfTheAuthoritysFileLetsAnyoneInOrKeepsAnyoneOut` |
| [shut-out-ignored-after-expiry](bugs/shut-out-ignored-after-expiry.md) | `CurrentCertificatesTest.aShutOutCountsWhateverIsWrongWithTheNodesOwnPair` |
| [expired-certificate-resumes](bugs/expired-certificate-resumes.md) | `TlsTest.aSessionIsNotResumedOnceItsCertificateHasExpired` |
| [token-given-to-port-holder](bugs/token-given-to-port-holder.md) | `OtherUserTest.theHolderOfAStatusPortIsSentNothing` |
| [other-user-takes-agents-names](bugs/other-user-takes-agents-names.md) | `OtherUserTest.anAgentClaimsItsHostAndStillKeepsOutASecond` |
| [interrupted-new-authority](bugs/interrupted-new-authority.md) | `CertsIT.aKillAtAnyWriteLeavesADirectoryThatWorks` |
| [node-adopts-anothers-pair](bugs/node-adopts-anothers-pair.md) | `CurrentCertificatesTest.anotherNodesPairAndAnotherClustersAuthorityAreLeftAlone` |
| [k16-trunk-needs-no-certificate](bugs/k16-trunk-needs-no-certificate.md) | `TrunkAcceptorTest` |
| [own-transfer-chased](bugs/own-transfer-chased.md), [ports-refresh-in-turn](bugs/ports-refresh-in-turn.md) | `SteadyLoadTest` |
| [two-moves-at-once](bugs/two-moves-at-once.md) | `SocketMarksTest` |
| [request-hides-stall](bugs/request-hides-stall.md) | `TcpInfoReaderTest` |
| [k14-paused-agent-keeps-marks](bugs/k14-paused-agent-keeps-marks.md) | `PromptnessIT.everythingGoesUnmarkedWithin200MsOfTheAgentsEnd` |
| [marks-cannot-be-turned-off](bugs/marks-cannot-be-turned-off.md) | `SocketMarksTest.openConnectionsFollowAChangeOfTheSetting` |
| [added-host-loops](bugs/added-host-loops.md), [rules-stop-at-down-port](bugs/rules-stop-at-down-port.md), [port-flap-loses-rule](bugs/port-flap-loses-rule.md) | `RulesScriptTest` |
| [cut-upload-ends-cleanly](bugs/cut-upload-ends-cleanly.md) | `ForwarderTest.aServersResetIsNotTheEndOfItsData` |
| [doctor-passes-missing-rule](bugs/doctor-passes-missing-rule.md) | `MarkChecksTest` |
| [hung-read-stays-healthy](bugs/hung-read-stays-healthy.md) | `TimedPortsTest` |
| [retired-rack-stays-dead](bugs/retired-rack-stays-dead.md) | `PathsTest` |
| [foreflow-beats-the-bound](bugs/foreflow-beats-the-bound.md) | `SimulationTest.nothingIsReadForAJobBeforeItsFirstRequest` |
| [simulator-has-no-last-limit](bugs/simulator-has-no-last-limit.md) | `SimulationTest.noHoldPassesTheAgentsLastLimit` |
| [simulate-states-a-fixed-fallback](bugs/simulate-states-a-fixed-fallback.md) | `SimulationTest.everyPolicyDeliversEveryBlockOnceThroughFaultsWhateverTheThreads` |
| [check-passes-without-an-agent](bugs/check-passes-without-an-agent.md) | `CheckerTest.aNodesWholeFileIsMissed` |
| [check-excuses-any-failure](bugs/check-excuses-any-failure.md) | `CheckerTest.onlyAFaultThatMetAJobExcusesIt` |
| [pause-looks-like-broken-promise](bugs/pause-looks-like-broken-promise.md) | `ObedienceTest` |
| [verdict-counts-untimed-bytes](bugs/verdict-counts-untimed-bytes.md) | `ObservationTest.countsNeitherBytesNorTimeOfOtherModes` |
| [afternoon-rerun-hides-the-job](bugs/afternoon-rerun-hides-the-job.md) | `TimesOfNightTest.aRunByHandLongBeforeItsTimeIsNotTonightsRun` |
| [forecast-scales-the-wait](bugs/forecast-scales-the-wait.md) | `TimesOfNightTest.theWaitForTheClockDoesNotWidenTheRange` |
| [summer-time-night](bugs/summer-time-night.md) | `TimesOfNightTest.startsAndDeadlinesKeepToTheClockWhenItChanges` |
| [deadline-at-noon-is-past](bugs/deadline-at-noon-is-past.md) | `TimesOfNightTest.aDeadlineAtAnyHourIsTheFirstAfterTheJobsStart` |
| [deadline-with-short-period](bugs/deadline-with-short-period.md) | `TimesOfNightTest.aDeadlineIsATimeOfDayWhateverThePeriod` |
| [dead-source-job-runs-for-ever](bugs/dead-source-job-runs-for-ever.md) | `FollowingSourcesTest.aRunningJobIsMissedThoughNoSourceListsThePresent` |
| [saved-runs-revive-a-job](bugs/saved-runs-revive-a-job.md) | `StoredRunsTest.aSavedLogAddsOnlyEndsAndOverrulesNoSource` |
| [long-lived-app-loses-rule](bugs/long-lived-app-loses-rule.md) | `StoredRunsTest.aRunningJobKeepsItsNameAndItsRuleThoughItsRunIsDropped` |
| [explain-shrinks-at-failover](bugs/explain-shrinks-at-failover.md) | `AccountArchiveTest` |
| [explain-finished-too-soon](bugs/explain-finished-too-soon.md) | `StoriesTest.aShuffleIsFinishedOnlyOnceItsFilesAreGoneHoweverMuchWasFetched` |
| [explain-hides-pass-through](bugs/explain-hides-pass-through.md) | `FetchMeterTest.aChangeToPassThroughMarksTheShufflesThatHaveOutputs` |
| [import-largest-starts-at-zero](bugs/import-largest-starts-at-zero.md) | `SparkFilesTest.aLargeShuffleKeepsTheStartOfTheSmallOneThatItFollowed` |
| [import-last-piece-missing](bugs/import-last-piece-missing.md) | `SparkFilesTest.aLogThatStopsAtALinesEndGetsAWarning` |
| [import-names-collide](bugs/import-names-collide.md) | `SparkFilesTest.aNameThatLooksLikeARepeatIsNoObstacle` |
| [failed-run-shows-a-time](bugs/failed-run-shows-a-time.md) | `ComparisonTest.aFailedRunNeitherShowsAGainNorGivesOne` |
| [broken-run-keeps-old-report](bugs/broken-run-keeps-old-report.md) | `ComparisonTest.aNewRunRemovesTheLastReportAndNobodyElses` |
| [table-shows-nan](bugs/table-shows-nan.md) | `ComparisonTest.aNightOfNoTimeShowsNoRatio` |
| [version-metric-misnamed](bugs/version-metric-misnamed.md) | `ArchiveIT.theExamplesFormAClusterWhoseMetricsFeedTheDashboard` |
| [mixed-releases-look-alike](bugs/mixed-releases-look-alike.md) | `ProblemTest.agentsOfMixedReleasesAreCountedUntilTheLastIsUpgraded` **(new)** |

These needed the proxy, the supervisor or `drain`, and went with them: [cut-download-passes-for-whole](bugs/cut-download-passes-for-whole.md), [request-reaches-wrong-server](bugs/request-reaches-wrong-server.md), [hadoop-proxy-down-as-data](bugs/hadoop-proxy-down-as-data.md), [every-second-upload-fails](bugs/every-second-upload-fails.md), [webhdfs-write-dead-datanode](bugs/webhdfs-write-dead-datanode.md), [proxy-refuses-plain-requests](bugs/proxy-refuses-plain-requests.md), [encrypted-dead-nodemanager](bugs/encrypted-dead-nodemanager.md), [fetch-goes-to-another-host](bugs/fetch-goes-to-another-host.md), [second-shuffle-port-refused](bugs/second-shuffle-port-refused.md), [proxy-added-by-drain](bugs/proxy-added-by-drain.md), [k16-proxy-serves-any-user](bugs/k16-proxy-serves-any-user.md), [lost-reset-stalls-reducers](bugs/lost-reset-stalls-reducers.md), [spark-tls-not-retried](bugs/spark-tls-not-retried.md), [agent-self-connect](bugs/agent-self-connect.md), [short-unknown-message-waits](bugs/short-unknown-message-waits.md), [drain-into-nothing](bugs/drain-into-nothing.md), [drain-rolls-out-dead-server-port](bugs/drain-rolls-out-dead-server-port.md), [cannot-spawn-kills-agent](bugs/cannot-spawn-kills-agent.md), [going-back-kills-port](bugs/going-back-kills-port.md), [paused-standby-takes-over](bugs/paused-standby-takes-over.md), [typo-stops-restarted-supervisor](bugs/typo-stops-restarted-supervisor.md), [hung-orphan-closes-the-port](bugs/hung-orphan-closes-the-port.md), [k4-upgrade-closes-the-port](bugs/k4-upgrade-closes-the-port.md), [drain-misses-cut-from-afar](bugs/drain-misses-cut-from-afar.md), [forwarder-cannot-be-drained](bugs/forwarder-cannot-be-drained.md), [last-settings-hold-stale-topology](bugs/last-settings-hold-stale-topology.md), [doctor-passes-other-addresses](bugs/doctor-passes-other-addresses.md).
