# A file that was refused at a start still widened or narrowed the front

**Found by** the test of the supervisor's fixes, model-run.

**How it showed.** After a stop, `front` was widened in a file that also had a wrong `server`. The agent ran with the last settings, but the front was open at `0.0.0.0`, and stayed so after a drain to the old file. Narrowed in the same way, it refused the other addresses.

**Cause.** The supervisor opened the file's front before any agent had accepted the file. It keeps a front for good, so the last settings' front could not be bound.

**Fix.** A front that would keep the last settings' front from being bound is not opened ahead. The first worker that serves decides which of the two is opened.

**Cost.** At the one start that widens or narrows `front`, the port stays closed until the agent serves. If that start refuses the file, the mended file needs another stop and start, and `drain` says so.

**Test.** `HandoverIT.aFileThatIsRefusedAtAStartNeitherWidensNorNarrowsTheFront`, seen failing both ways. `aFrontIsWidenedOrNarrowedOnlyByAStopAndAStart` shares its last check, and so now waits for the port to open after the stop and the start. It still lets the restart refuse nobody.
A second, model-run reading found the changed test as strict about the address, and looser in time by that cost.
