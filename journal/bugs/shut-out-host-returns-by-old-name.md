# A shut-out machine returned under its earlier name

**Found by** a model that tested the core.

**How it showed.** A machine joined by token, was renamed and was shut out. Under its first name it got a lease again, with no good token.

**Cause.** A rename leaves the old key in `state`, and its entry in the roster. Only a site's certificate tied two entries together.

**Fix.** An agent proves to the leader which other keys it holds, and a shut-out bars those too. A key stays only if its host is listed as serving at another address, as an image's original is, or [has served since](shutting-out-old-name-ends-host.md). A first version also required that it had asked lately, and a tester showed that this barred an original that was rebooting.
Going by the address alone would miss a machine that had moved. Deleting the old key would lock out a machine that had once booted under a wrong name.

**Cost.** An image's original that is retired when a copy of it is shut out needs a new key and a token. Its key was on the lost machine. A machine that was both renamed and moved keeps its old name if it is shut out before that is retired, which takes ten minutes. Until then its entry is just like a rebooting original's.

**Test.** `RandomRosterTest.anImagesOriginalOutlastsTheShutOutOfACopyThoughItIsRebooting`, `EarlierKeysTest.aShutOutEndsTheKeyOfTheMachinesEarlierName` and `RosterRulesTest.aShutOutHostsOtherKeyEndsUnlessAnotherMachineServesWithIt`. `aMachineThatWasRenamedAndMovedJustBeforeItsShutOutLosesItsOldKey` is expected to fail.
