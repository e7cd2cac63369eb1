# A front that a drain had added or moved closed with the supervisor

**Found by** the test of the supervisor's fixes, model-run.

**How it showed.** Outside systemd and without a standby, the supervisor's next restart refused 336 of 1,186 connections to the new front, over 3.9 s.

**Cause.** An agent copied the supervisor's own sockets only as it loaded, and the supervisor opens a new front only once that agent serves.

**Fix.** An agent that lacks its front's socket asks again in the background until it has it. That also covers a front whose port was taken at first, and needs no new request. Having the agent ask for the address as for a `listen` was rejected: a supervisor of 9b87c53a would bind a socket that nothing serves.

**Cost.** For up to a second after a front opens, only the supervisor has it. An address that the settings no longer name still closes at the supervisor's restart, which is the way to free its port.

**Test.** `HandoverIT.aFrontThatADrainHasAddedOutlivesTheSupervisor`, seen failing.
