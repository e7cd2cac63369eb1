# A passing fault of the state disk undid an operator's mode

**Found by** a model that tested the core.

**How it showed.** An agent restarted while its state directory gave errors for 10 s. It then stayed `active`, with `pass-through` in the file, and reported nothing.

**Cause.** `Files.exists` is false on any error, so the agent took it that no mode was saved, and never looked again. The copy of the last topology was tested likewise.

**Fix.** Only a file that is known to be missing counts as missing. While no mode is set, the agent looks for one every 2 s, since the disk may be mounted late.

**Cost.** One `stat` every 2 s, off the event loop.

**Test.** `StateDirectoryTest`.
