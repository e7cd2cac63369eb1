# Agents that had restarted could not show that the ledger went back

**Found by** a model that audited failover.

**How it showed.** With a topology file, no alert fired if every agent had restarted since the controllers' disks were lost.

**Cause.** An agent knew only in memory how far the log had got.

**Fix.** It saves that position as `bookmark` in its `state`, and its next process names it in its first join. Saving the term was rejected, since an emptied cluster soon reaches the same one.

**Cost.** One small write for each election and clean stop, and one every 10 s while the log grows. A host that was off during a loss raises the alert again on its return, as one that was cut off does.

**Test.** `GoneBackIT.anAgentThatWasKilledMeanwhileShowsTheLossAndAnOrdinaryRestartShowsNone` and `ControllerTest.anAgentThatHasRestartedMeanwhileShowsTheLoss`.
