# A return to an earlier `state` brought back an earlier mode

**Found by** the test of the supervisor's fixes, model-run.

**How it showed.** `state` went from A to B by a drain, and then to C and back to A by stops. The agent came back in B's mode, though the operator had last set C's.

**Cause.** The agent looked for a mode in the last settings' directory before [the noted one](moved-state-drops-mode-at-start.md). The last settings that A kept still named B.

**Fix.** The note comes first.

**Cost.** If the note can be read but not replaced, as on a full `/var/tmp`, a second move takes the mode of the directory that it still names. The agent logs that it could not write the note.

**Test.** `MovedStateIT.theNotedStateIsLaterThanThatOfTheLastSettings`, seen failing.
