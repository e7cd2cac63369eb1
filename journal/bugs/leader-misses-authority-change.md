# A leader that missed a step of the authority's change had every host locked out

**Found by** a model that read the code, and shown by the one that mended it.

**How it showed.** The leader alone did not get step 1's file. After step 3, neither of two hosts had a lease, and every controller was ready.

**Cause.** Hosts get the new authority and their certificates only from the leader, which kept office over its open connections.

**Fix.** Replicas tell each other the date of the authority that they sign with. A leader hands over to a fit replica whose authority has been newer for 10 s, [if it reaches the hosts](newer-authority-passes-office-round.md).

**Cost.** One election, if the leader gets the new key over 10 s after another controller.

**Test.** `JoiningTest.aChangeOfAuthorityReachesTheHostsThoughTheLeaderHasMissedIt`.
