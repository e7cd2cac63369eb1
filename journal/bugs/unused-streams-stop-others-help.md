# One client's unused streams stopped another application's help

**Found by** a model that tested the agent.

**How it showed.** After one connection had opened 730 long streams, no other stream was scheduled.

**Cause.** All of a service's streams shared one allowance, and the first to come took it.

**Fix.** An application may take three quarters of what the others leave.

**Cost.** A lone application has a quarter less room.

**Test.** `HooksTest.oneApplicationsUnusedStreamsLeaveRoomForAnothers`.
