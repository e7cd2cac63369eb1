# `status | head` printed a write error

**Found by** a model-run test, as a lead. It was then shown with the real command.

**Cause.** The [check for a full disk](full-disk-cuts-topology.md) took a reader that had gone for a failure to report.

**Fix.** If the output is a pipe, the command says nothing and exits with 141, as programs that SIGPIPE ends do. So a script can still tell that the output was cut.

**Cost.** None.

**Test.** `ClosedPipeTest`.
