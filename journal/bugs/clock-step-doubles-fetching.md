# Setting the leader's clock doubled a job's fetching

**Found by** a model that tested the core.

**How it showed.** After the clock went back an hour and an agent reconnected, `explain` and `night` gave 15.8 s for a fetch of 7.9 s.

**Cause.** Agents tell ages, which the leader dated by the time of day. A new session tells them again.

**Fix.** The leader dates reports by `SteadyClock`, and turns that into the time of day only as it answers.

**Cost.** None.

**Test.** `StoriesTest.settingTheClockMovesAStoryAndDoesNotLengthenIt` and `SavingsTest.aReportThatComesAfterTheJobsEndStillCountsAndOnlyOnceThoughTheClockIsSet`. Only the finder's script steps a real process's clock.
