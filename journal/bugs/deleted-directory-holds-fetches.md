# Fetches of a deleted directory failed only after 74 s

**Found by** a model that kept a record of clients' requests.

**How it showed.** An executor's directory was deleted while its fetches were held. They failed after 74 s, where 0.3.0 took 2, and intact fetches to disk on that connection waited as long. With small blocks it took 99 s.

**Cause.** [The wait for a directory that may return](../looking-up-on-arrival.md#a-deleted-directory) began anew for each answer. The agent releases a connection's next requests only as its answers leave.

**Fix.** The wait counts from when the directory went, which the time of the directory above shows. The same fetches fail after 16 s.

A first fix ended all of a connection's waits once one had been in vain. A model that tested it showed two faults. With 60 connections each waited in turn, and another application's fetches waited 91 s.
And a second directory that was away for only 8 s had its fetches refused. Those now wait 11 s, and come.

**Cost.** A fetch whose turn comes late waits less. One whose directory was moved away for 20 s is now refused at 16, as the known issues say of any such absence.

**Still open.** An answer that waits keeps its place at the disk's gate, so others were held for 15 s at the idle disk. The hook could tell the agent that it is held back, but that signal also governs signs of life, and was not tried.
Where the directory above keeps changing, each answer still waits its own 15 s.

**Test.** `MissingFilesIT.heldFetchesWaitOnlyOnceForADirectoryThatStaysAway`. `theAgentHearsThatAFetchWithAMissingDirectoryDoesNotWaitForItsDisk` is expected to fail.
