# A host that was shut out joined again under its long name

**Found by** a model that tested joining.

**How it showed.** Its certificate from the site listed a short and a long name. Started under the other, it got a lease.

**Cause.** A shut-out barred one name and the host's own key, but not the certificate that it had joined with.

**Fix.** Until the name is let in, no certificate from the site that lists it admits anyone, nor any with the key that the host joined with. Other names under which that machine has joined are shut out with it. A name that is not listed can be shut out too, and nodes refuse a number that their roster lacks.

**Cost.** A site that gives all hosts one certificate must issue others before any more can join.

**Test.** `WhoMayJoinTest.aShutOutHostJoinsUnderNoOtherOfItsNamesAndItsKeyIsNeverLetIn`, `RosterRulesTest` and `LostRosterTest`.
