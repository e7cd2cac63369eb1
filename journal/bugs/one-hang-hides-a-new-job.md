# A job that hung on one of its first two nights was left out of forecasts

**Found by** a model that tested long-lived jobs.

**How it showed.** A job ran for six hours on one night, and was killed after 20 on the other. The forecast took it for a server.

**Cause.** One long stint against one short one was a tie, which counted as a server.

**Fix.** A single long stint is a hang if it has ended, and every run of the name began within half an hour of the first's time of night.

**Cost.** A server that was once started at its usual time and soon stopped counts as a short batch job until its second long stint.

**Test.** `LongLivedTest.soIsOneThatHungOnOneOfItsOnlyTwoNights`.
