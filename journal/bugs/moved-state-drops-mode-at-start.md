# Moving `state` while the supervisor was stopped dropped the operator's mode

**Found by** the test of the supervisor's fixes, model-run.

**How it showed.** An agent in `pass-through` came back `active` after a stop, a change of `state` and a start, outside systemd and without `--keep`.

**Cause.** [The mode is copied](moved-state-drops-mode.md) from the directory that the last settings name. Those were kept in that very directory, so nothing led to it.

**Fix.** A supervised agent notes the path of its `state` in its user's folder under `/var/tmp`, by the path of its settings file. The next one also looks there for a mode. The settings file's own folder would not do, since the agent can seldom write it.

**Cost.** One small file for each settings file. A loading agent reads it, and waits a second at most. The mode does not follow if the note is lost, or if the settings file is renamed during the same stop.

**Test.** `HandoverIT.theSavedModeFollowsAStateThatIsMovedWhileNothingRuns`, seen failing, and `StateNoteTest`.
