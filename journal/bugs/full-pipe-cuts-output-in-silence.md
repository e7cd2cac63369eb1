# A full non-blocking pipe cut a command's output in silence

**Found by** a model-run test, as a lead. It was then shown with the real command.

**How it showed.** The reader was alive but slow. The command wrote 4,096 of 19,741 bytes, and exited with 141 and no message.

**Cause.** [Any failed write to a pipe](closed-pipe-prints-write-error.md) was taken to mean that its reader had gone. A non-blocking pipe also refuses a write when it is full.

**Fix.** Only a blocking pipe counts as that. Otherwise the command says that its output is incomplete, and exits with 2.

It does not wait for room, and nor does GNU `cat`. Java tells how much of such a write was taken only through a channel, and an interrupt of any thread that prints would close that.

**Cost.** A command also prints that message if the reader of a non-blocking pipe has gone.

**Test.** `ClosedPipeTest.aCommandWhoseReaderIsOnlySlowSaysThatItsOutputWasCut`.
