# A drain failed once `controllers` had been removed from the settings

**Found by** the test of the controller's fixes, model-run, as a lead. It was then shown on real programs.

**How it showed.** The agent restarted and served. After 30 s `drain` said that it had had no leader, and exited with 1. So `drain --all` could not take a cluster to the manual's set-up without controllers.

**Cause.** [The guard against a wrong `controllers`](drain-rolls-out-lost-leader.md) expected a leader of every agent that had had one.

**Fix.** The command asks the new agent for its controllers. If it lists none, the command says that the host now works alone, and goes on.

**Cost.** A file that has lost the key by mistake is rolled out too, with that line for each host.

**Test.** `CommandsTest.aDrainExpectsNoLeaderOfAnAgentThatNowListsNoControllers`, which was seen to fail without the fix.
