# A newer authority passed office to a replica that reached no host

**Found by** a model that tested the fixes to the operator's tools.

**How it showed.** Only a follower that was cut off from the hosts had the new authority's key. Office went to it every 12 s and came back 2 s later: 12 elections in 75 s, and 13 s without leases.

**Cause.** The [handover to a newer authority](leader-misses-authority-change.md) was decided outside `Succession`, so it ignored whom the heir reaches, and never backed off.

**Fix.** An older authority is one of `Succession`'s troubles. The leader waits 10 s for an heir that reaches as many agents, and 60 s for one that reaches over half as many. Others get no office. To demand as many would let one unreachable host keep the change from all the rest.

Office then still went there and back every five minutes, since the heir gave it up for the sake of the few hosts that it missed. It now does that only for a peer with the same authority.
A model that tested this found that peers of 0.3.0, which name no authority, counted as older and got no office. They now count as having the same.

**Cost.** Hosts that the only replica with the new key cannot reach work alone until another replica gets it.

**Test.** `SuccessionTest.aNewerAuthorityWinsNoOfficeForAPeerThatIsCutOff`, and the three after it. `AuthorityNotesTest` has the peer of 0.3.0.
