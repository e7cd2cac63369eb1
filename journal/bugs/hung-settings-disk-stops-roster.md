# A hung disk under the leader's settings stopped all joining

**Found by** a model that tested the core.

**How it showed.** No host could join, and `hosts` found no leader, while `/health` was ok. If the hang outlasted `retire_after`, its end retired every live host.

**Cause.** The thread that answers for the roster also read the authority's files every 2 s. It took its own stall for the hosts' silence.

**Fix.** Those reads, and the saving of the count of hosts, have a thread of their own. After any pause of over 5 s, a leader counts silence afresh.

**Cost.** One thread.

**Test.** `JoiningTest.hostsJoinAndOrdersAreObeyedWhileTheDiskOfTheAuthoritysKeyHangs` and `RandomRosterTest.aLeadersOwnPauseRetiresNobodyAndAHostsSilenceDoes`.
