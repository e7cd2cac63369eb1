# `replica replace` blames a sound replica

**Found by** a model that tested the operator's tools.

**How it showed.** Sharing a core with ten busy programs, it said that a replica does not answer, while each answered within 0.4 s.

**Cause.** By reading: the first call's 3 s include the command's own loading of Netty and TLS, and it asks only once.

**Fix.** None yet. It is a [known issue](../../docs/known-issues.md).

**Test.** None yet.
