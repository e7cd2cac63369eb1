# A paused server keeps its marks while the lease holds

**Found by** a model that checked a record of clients' requests. It is open.

**How it shows.** With agent and controllers running, marked packets left a paused server for 0.7 to 0.8 s. The lease was valid throughout.

**Cause.** The agent renews a server's marks until it has a reason to take one off. It cannot tell a pause sooner, since a hook answers only one renewal a second.

**What was tried.** Nothing yet. A hook could answer every renewal while it has a mark, and `ServerMarks` could withhold the kernel's renewal from one that does not.
A loaded hook of 0.3.0 would have to be excepted, or it would lose its marks.

**Test.** `HookedMarksTest.aServerThatFallsSilentIsRenewedNoMore`, which is expected to fail.
