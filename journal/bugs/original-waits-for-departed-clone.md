# An original waits for a copy that has left

**Found by** a model that tested the fixes to joining.

**How it showed.** A copy booted while its original was off, and served under that name even after it had been renamed. When the original booted, the copy joined as new, but the original had no lease for 143 s, and `mode --all` could not reach it.

**Cause.** An agent acts on its renaming only after a rivalry or a refusal. The copy's ended process then [keeps the place and the address](rebooted-host-taken-for-clone.md) for 120 s.

**Fix.** A renamed machine also restarts if it is not at the address that its files had at its start, and [a leader has taken its new name](renamed-host-quits-for-good.md). It first waits for four questions, about 8 s, since a machine that boots may pass through several names. With no wait, the case could not be set up. An agent that ends [gives up its place](rebooted-host-taken-for-clone.md).

**Test.** `FaultyHostTest.aRenamedMachineRestartsOnlyIfItHasMovedAndCouldJoinAgain` and `CopiedAgentTest`.
