# A refused copy took the place of an original that was restarting

**Found by** a model that tested the fixes to joining.

**How it showed.** The original's agent was stopped cleanly for 10 s, and was then refused for as long as the copy ran.

**Cause.** After [an agent's farewell](rebooted-host-taken-for-clone.md), any process could follow in 5 s.

**Fix.** After a farewell, a machine that was refused while the holder had a session waits the whole 120 s. The farewell's entry in the log names such machines. A holder that ends under another name gives up its place at once.

**Cost.** An original that was refused beside its copy waits 120 s, if the copy is stopped and not renamed.

**Test.** `CopiedAgentTest.aMachineThatRanBesideTheHolderFollowsItSoonOnlyIfThatWasRenamed`.
