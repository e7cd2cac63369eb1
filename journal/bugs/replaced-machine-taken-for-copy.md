# A replaced machine was taken for a copy

**Found by** a model that tested the core.

**How it showed.** A host died with live transfers, and was retired by command. Its replacement had no lease for two minutes, and was said to have the old one's key.

**Cause.** The guard against copies compared machines, and never keys.

**Fix.** A join states its key. A holder whose key the roster no longer lists keeps nobody out.

**Cost.** 34 bytes in each join.

**Test.** `CopiedAgentTest.anotherMachineTakesOverAtOnceIfTheRosterHasGivenTheHostAnotherKey`.
