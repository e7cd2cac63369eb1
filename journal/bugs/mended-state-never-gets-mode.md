# A `state` that was mended under a running agent never got its mode

This is open.

**Found by** the test of the fixes to a moved state, model-run.

**How it showed.** An agent in `pass-through` was started on a new `state` that was read-only, and [inherited its mode](unwritable-new-state-drops-mode.md). The directory was mended, `status` named
no problem, and the old one was deleted. The next agent started in `active`, in two runs of two.

**Cause.** The copy of the mode is tried once, at the start, and its failure is only logged.

**Fix.** None was tried, for lack of time. The agent should keep trying to save an inherited mode, as it does the admin token, and name that as a problem meanwhile.

**Test.** `MovedStateIT.aStateThatIsMendedGetsTheInheritedMode` is an expected failure.
