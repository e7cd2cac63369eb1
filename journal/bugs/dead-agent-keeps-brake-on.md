# A dead agent's queue kept a shuffle braked

**Found by** a model that tested the core.

**How it showed.** An agent was killed while its disk had a long queue. Fetches from another host's idle disk then waited 15 s each, until 64 s after the last queue had emptied. Release 0.3.0 does so too.

**Cause.** The planner kept a host's last word on its queues until it gave the host up, after 120 s.

**Fix.** It forgets the queues when the agent's session ends, which a pause or a cut also brings about. It keeps the host's demand and its disks' rates.

**Test.** `OrderTest.theQueueOfAnAgentThatHasLeftBrakesNothing`.
