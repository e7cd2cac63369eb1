# A mended file was judged against a forwarder's wrong `server`

**Found by** a test of the drain's checks, model-run.

**How it showed.** A host's first file named a server of the wrong kind and had another fault, so only a forwarder ran. `drain` then refused the mended file.

**Cause.** The successor took the forwarder's settings for ones that had worked. Only an adoption looked at [the comment that marks them](adopted-forwarders-file-saved-as-working.md).

**Fix.** The settings pass between processes as a `SettingsText`, which says whether they were only forwarded, also after a supervisor that refuses its file has saved them. Against those, a server may change its kind, unless the old one is the usual kind for its port.

Ignoring a forwarder's settings altogether was rejected: it may be carrying all of the host's traffic, and a drain would then give that up for a dead port.

**Cost.** On ports other than 7337 and 13562, a drain of such a forwarder takes a shuffle service of the wrong kind. A forwarder of 9b87c53a has no mark, and is judged as an agent is.

**Test.** `SupervisorIT.aForwardersServerMayBeOfTheWrongKindButIsNotGivenUpForADeadOne`, seen failing, and `ServerChangeTest.aForwardersServerOfTheUsualKindForItsPortIsKept`.
