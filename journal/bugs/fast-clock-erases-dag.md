# One fast clock erased every event and priority

**Found by** a model that tested the controllers.

**How it showed.** A controller whose clock was ten days ahead led for three seconds. All events and a running job's priority were then gone from every replica.

**Cause.** Each second, the leader dropped what was eight days old by its own time of day.

**Fix.** A leader drops only what a follower also finds past keeping, and [neither goes by its time of day alone](../keeping-confirmed-records.md#age). Priorities have no age by the time of day.
A first fix counted on from the newest stored date, and still lost events after a restart if that date was ahead too.

**Cost.** Where events come daily they stay for nine or ten days, which takes up to a quarter more room. A leader whose followers are all of 0.4.0 drops none.

**Test.** `EventAgesTest`, `LineageIntakeTest.aLeaderDropsOnlyTheEventsThatAFollowerAlsoFindsPastKeeping` and `DeclarationsTest.eventsExpireAndPrioritiesDoNot`.
