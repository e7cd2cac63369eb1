# A paused server kept its marks while the lease held

**Found by** a model that checked a record of clients' requests.

**How it showed.** With agent and controllers running, marked packets left a paused server for 0.7 to 0.8 s. The lease was valid throughout.

**Cause.** The agent renewed a server's marks until it had a reason to take one off, and a hook said that it ran only once a second.

**Fix.** While a server has marks, each renewal brings a probe. One that is not answered stops the kernel's renewals. The last marked packet then left after 114 ms, in one run.

**Cost.** 50 small messages a second each way. A collection that stops the server for about 100 ms takes its marks off for 250 ms or more. A loaded hook of 0.3.0 behaves as before.

**Test.** `HookedMarksTest.aServerThatFallsSilentIsRenewedNoMore`.
