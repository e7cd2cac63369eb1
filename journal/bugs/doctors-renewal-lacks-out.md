# `doctor` named a command that does not run

**Found by** a model that tested the operator's tools.

**How it showed.** Its fix for an expiring certificate, `foreflow certs --renew agent0`, exited with 2.

**Cause.** `--out` is required. A node's warning and the shipped alert left it out too.

**Fix.** All three name it.

**Test.** `ExpiredHostTest.aHostOfATopologyFileIsToldTheWholeCommand`.
