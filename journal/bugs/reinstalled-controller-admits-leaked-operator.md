# A reinstalled controller admitted an operator's leaked key

**Found by** a model that tested the operator's tools.

**How it showed.** The operator's key was shut out. Later the controller lost its disk, and was installed again from `site/controller`. The key then worked, even after every host had returned.

**Cause.** That folder had the older `authority.pem`. Hosts' copies of the roster held the shut-out, but the leader took back only hosts, voidings and hosts' shut-outs.

**Fix.** It also takes the revoked certificates in a signed copy, and asks for a copy that has more of them. The manual now has the file copied to that folder too.

**Cost.** Each node parses about 1 kB more when the roster changes.

**Test.** `LostRosterTest.aHostGivesBackAnOperatorsShutOutToAControllerWithAnOlderAuthorityFile`.
