# A job that was moved to another queue kept its old rule

**Found by** a model that tested job rules on YARN.

**How it showed.** After `yarn application -movetoqueue`, the new queue's tenant, priority and deadline never applied.

**Cause.** A running job was stored again only at its end.

**Fix.** It is also stored again when its queue changes.

**Cost.** A job is known by its queue too, so the forecast takes a moved one for a new job.

**Test.** `TimesOfNightTest.aRuleAppliesOnceARunningJobIsMovedToItsQueue`.
