# A new `state` that could not be written yet dropped the operator's mode

**Found by** the test of the supervisor's fixes, model-run.

**How it showed.** An agent in `pass-through` was stopped, and started with a `state` on a read-only mount. It came back `active`, and stayed so after the directory was mended and the supervisor restarted.

**Cause.** The mode was read but applied only by way of its copy. [The note](moved-state-drops-mode-at-start.md) moved on whether or not the copy was made, so nothing led to the old directory again.

**Fix.** The agent applies a mode that it could read but not copy. The note then names the old directory until a later agent has made the copy, or an operator's mode is saved in the new one.

**Cost.** Until then, each agent that starts tries the copy, and waits for it if a disk hangs. The mode is still lost if either directory fails a read during the move. To keep the note for an old disk that hangs would delay every later start.

**Test.** `MovedStateIT.theModeOutlastsANewStateThatCannotBeWrittenYet` and `aModeThatIsSavedOnceTheStateIsMendedIsTheOneToFollow`, both seen failing.
