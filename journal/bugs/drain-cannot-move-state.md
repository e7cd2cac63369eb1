# Without TLS, commands fail once the file names a new `state`

**Found by** the test of the supervisor's fixes, model-run.

**How it showed.** After a change of `state`, `drain` and `mode` exited with 2, since the new directory had no `admin.token`. The agent served on.

**Cause.** A command takes the token from the file's `state`, and the running agent has that of the old one.

**Still open.** Copy `admin.token` to the new directory first, or restart the supervisor. Three fixes were weighed, and none was tried:

- [The note](moved-state-drops-mode-at-start.md) of the old directory is in the agent's user's folder, where root's command does not look.
- A worker tells its settings only to its own user.
- The status port could name the directory. But whoever answers there would then choose which token is sent.

**Test.** `MovedStateIT.aDrainMovesTheStateWithoutTls`, marked `@ExpectedToFail`.
