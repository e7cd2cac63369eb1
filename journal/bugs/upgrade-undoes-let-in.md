# A second upgrade undoes a let-in

**Found by** a model that tested the fixes to joining.

**How it showed.** A host was shut out, and the cluster was upgraded and taken back to 0.3.0. The host was let in, and served with a new key. The next upgrade shut it out again.

**Cause.** The first upgrade [stores the shut-out by itself](let-in-revives-leaked-key.md), in a field that 0.3.0 keeps and does not change. `RosterRules.recognise` then takes the new certificate, which is dated back by a day, for one from before the shut-out, and bars its key for good.

**Fix.** An entry notes the name under which it was shut out, in a field that 0.3.0 also keeps. A new leader that finds the note on an entry in another state lifts that shut-out. The old key stays refused.
Lifting it for any listed name was rejected: 0.3.0 cannot see the shut-out of an unlisted name, so a stolen host could have joined meanwhile.

**Test.** `RosterRulesTest.aLetInByTheLastReleaseStandsAfterAnUpgradeAndTheOldKeyStaysOut` and `joiningUnderTheLastReleaseLiftsNoShutOutThatItCouldNotSee`.
