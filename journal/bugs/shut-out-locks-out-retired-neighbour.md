# A shut-out keeps a retired neighbour out

**Found by** a model that tested the fixes to joining.

**How it showed.** Two hosts had joined with one certificate from the site, and one was shut out. The other got a new certificate. Once it had been off long enough to be retired, it stayed so, and `--all` left it out. 0.3.0 does not have this.

**Cause.** [The fix for other names](shut-out-host-rejoins-by-long-name.md). For a host that is not in service, `RosterRules.requireUnbarred` goes by the site's key from its first joining, whatever it shows now.

**Fix.** A host is judged by what it shows. One that was in service at the shut-out keeps its key, and returns by that. One that was retired already may be the lost machine under an earlier name, so it loses its key, and joins again with a new certificate from the site.

**Test.** `WhoMayJoinTest.hostsThatSharedACertificateWithAShutOutOneReturnFromRetirement`.
