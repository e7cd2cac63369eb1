# Old kinds of bug in the hooks, tables, joining and `install`

Many tests went with the proxy, and some of its bugs came back in the code that replaced it. A model grouped [the bugs up to 0.3.0](bugs/README.md) into kinds by their titles, and looked for a test of each kind in each new part.
A part that is not listed under a kind was judged unable to have it. Tests in bold were added.

Two of the six new tests failed: [`install` misread settings](bugs/install-misreads-settings.md), and [a token in UTF-16 was refused](bugs/token-saved-as-utf-16.md). Both are mended.

| Kind, with an old example | Part | Test |
|---|---|---|
| Wrong, cut or swapped bytes: a job with half of its rows | Hooks | `FetchesIT.noOrderOfReleasesSwapsABlock`, `GateTest.everyWriteOfAReplyIsSentInOrderOrElseDiscardedOnce` |
| | Tables | `TwinsIT.faultsThatNeedNoRoot` |
| An agent's death or pause fails a job | Hooks | `HookFaultsIT.aFewFaultsFailNoFetch`, `PromptnessIT.everythingGoesUnmarkedWithin200MsOfTheAgentsEnd` |
| | Tables | `DataNodeIT.aReadEndsThoughItsAgentNeverReleasesOrFallsSilentOrDies` |
| A hold reaches a framework's timeout | Hooks | `BadAgentsIT.anAgentThatNeverReleasesTripsNeitherSidesTimeout` |
| | Tables | `DataNodeIT.theHoldsOfOneReadComeToUnderFourSeconds` |
| A hung disk stops other work | Hooks | `MissingFilesIT.anIndexOnAHungDiskDelaysNoOtherFetchAndCostsNoneItsRetry` |
| | Tables | `DataNodeTest.theFirstReadOfADirectoryWaitsForTheLookButNotForADiskThatHangs` |
| | Joining | `JoiningTest.hostsJoinAndOrdersAreObeyedWhileTheDiskOfTheAuthoritysKeyHangs` |
| Slow readers or long blocks starve others | Hooks | `CrowdIT.readersThatHaveJustStoppedOrThatCrawlLockNoDisk` |
| | Tables | `DiskScansTest.smallerReadsGoFirstButNotForEver` |
| A deleted or remounted file fails other reads | Hooks | `MissingFilesIT.aFileThatIsDeletedDuringAHoldFailsNoOtherFetch` |
| | Tables | `DataNodeIT.aHeldReadEndsThoughItsBlockHasGoneMeanwhile` |
| Odd input kills or hangs: an empty block | Hooks | `BadAgentsIT.rubbishEndsTheLink`, `LyingHookTest.whateverAHookSaysItLeavesNothingBehind` |
| | Tables | `DataNodeTest.nonsenseAndOtherDisksAreLeftAlone` |
| | Joining | `RosterRulesTest.whatNoReplicaCouldUseNeverReachesTheLog` |
| Memory or sockets grow, or one user takes all | Hooks | `LeaksIT.heapThreadsAndDescriptorsStayLevel`, `HookDoorTest.oneUserCannotTakeEveryPlace` |
| | Tables | `DataNodeTest.loadsOnADiskThatHangsAreBoundedByTheHooksMemory` |
| | Joining | None |
| A passing fault lasts: no dialling after a moment without descriptors | Hooks | **`NoDescriptorsIT.aServerThatHadNoDescriptorsWhenItsFirstAgentCameMeetsItAfterwards`** |
| | Tables | `DataNodeTest.aDataDirectorysLinksAndDeviceAreFoundApartFromTheLoopAndAgainAfterItWasAway` |
| | Joining | `RosterWatchTest.asksAgainAsSoonAsTheLeaseReturns` |
| A full disk or an interruption leaves half a file | Hooks | `PorterTest.aDoorThatTakesNoFileIsAProblemWhileThatLasts` |
| | Joining | `SigningTest.aControllerMakesItsOwnPairAgainIfThatIsCutShort` |
| | `install` | `InstallFaultsIT.whereverInstallIsKilledTheWorkerStartsAndASecondRunFinishes`, **`InstallFaultsIT.onAFullDiskTheWorkersScriptStaysWholeAndASecondRunFinishes`** |
| A file as people save it: JSON, indented or UTF-16 | Joining | `HadoopRacksTest.aTableAsPeopleSaveItNamesAHostInAnyOfItsForms`, **`AwkwardJoiningTest.aTokenWorksHoweverItWasSaved`** |
| | `install` | **`InstallFaultsIT.installReadsTheSettingsAsTheAgentDoesHoweverTheyWereSaved`** |
| Root or a umask leaves files that others cannot use | `install` | **`InstallFaultsIT.underAStrictUmaskOnlyTheSecretsAreClosedToOthers`** |
| | Hooks | `HookDoorTest.onlyTheAgentMayListKnocksAndPipes`, under the usual umask only |
| A wrong or silent peer is believed, or awaited for ever | Hooks | `HookDoorTest.aHookDoesNotKnockAtADoorThatOthersMayWrite` |
| | Joining | `WhoMayJoinTest.aHostTellsFalseControllersNothing`, **`AwkwardJoiningTest.aSilentPortAndAStatusPortAreGivenUpAndNamed`** |
| Another's rights are lent, or a key gets out | Hooks | `LyingHookTest.aJobIsBelievedOnlyAboutItsOwnUsersFiles` |
| | Joining | `WhoMayJoinTest.aTokenIsGoodForNothingButJoining` |
| | `install` | `InstallFaultsIT.installCopiesNoFileThatIsNotTheReleases` |
| An older copy undoes a shut-out | Joining | `RandomJoiningTest.noNodeEverAdmitsAShutOutKeyAgainAndEverySoundHostEndsUpServing` |
| A replaced machine passes for another | Joining | `JoiningTest.aMachineMadeFromAnImageOfAnotherJoinsAsItself` |
| A wrong clock or an expiry does lasting harm | Joining | `RosterRulesTest.aVoidingEndsTheTokensBeforeItAndNoOthersWhateverTheClocks`, `RosterRulesTest.aTokenEndsEvenOnAConnectionThatWasOpenedInTime` |
| Marks outlast their lease or socket | Hooks | `LastMarksIT.aSocketThatIsClosedWithBytesUnsentLosesItsMark` |
| A blocked log stops a thread | Hooks | `GateTest.aComplaintIsNotWrittenByTheServersThread` |
| An upgrade breaks what runs, or drops a setting | Hooks | `LoadingIT.carriesOnWhenAnUpgradeDeletesItsJar`, `CodecsTest.eventsKeepTheirBytes` |
| | Joining | `RosterRulesTest.aLetInByTheLastReleaseStandsAfterAnUpgradeAndTheOldKeyStaysOut` |
| | `install` | `InstallFaultsIT.aUnitKeepsTheOperatorsLinesAndRestartsAfterAnyExit`, `InstallFaultsIT.anOperatorsModeOutlastsANewTokenAndOtherControllers` |
| Success or health is reported falsely | Hooks | `HooksTest.fetchesThatStayUnmanagedAreAProblemUntilTheyAreManagedAgain` |
| | Tables | `HookChecksTest.followsADataNodeFromNoHookToOneThatIsConnectedAndReadable` |
| | `install` | `InstallFaultsIT.aFailedInstallNamesTheCauseAndLeavesTheWorkerAlone` |

Elections, the ledger, the planner, forecasts and the lab's checker are not among these parts, so their kinds were left out.

## What was not reached

- The old entries were read by title, and most existing tests by name. No bug was put back to see its test fail. A row shows that a kind has a test, and not that each old bug's form has.
- Nothing tests that the leader's memory and sockets stay level while hosts ask for the roster and vanish.
- Not tried: joining or a pod's hook with no descriptors, an agent under a strict umask, a hook whose own thread meets a full standard error, and `install` with a framework's directory that hangs.
- Not tried: joining after a controller's name has moved, or over a link that loses large packets.
- Not tried: a DataNode whose reader vanishes with no reset, or whose hook lies about another user's blocks.
- The Helm chart was not looked at.
