# An agent that started before its machine had a name stayed `localhost`

**Found by** a model that tested the core, as a lead.

**How it showed.** The host served as `localhost` until its next start, and its own name was retired.

**Cause.** A renamed machine joined anew only if its address had changed too.

**Fix.** One that started as `localhost` or `localhost.localdomain` does so in any case. Refusing those names was rejected, since a trial's machine may have no other.

**Cost.** One restart, and a retired entry.

**Test.** `EarlierKeysTest.aMachineThatHadNoNameYetJoinsUnderItsOwnOnceItHasOne`.
