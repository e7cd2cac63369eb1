# Very many executors stalled the agent

**Found by** a model that tested the agent under stress.

**How it showed.** A minute after 100,000 executors had come and gone, the event loop was still at their registrations, and a new job went unmanaged.

**Cause.** Each registration walked all 16,384 executors that the agent keeps, up to three times. Each application's end walked all shuffles' profiles.

**Fix.** The agent keeps sets of the few that those walks looked for.

**Cost.** At the limit, it looks for an executor with no outputs only among the 256 that were used longest ago.

**Test.** `SparkAdapterTest.aRegistrationCostsNoMoreOnAHostThatIsFullOfExecutors`, and the long `TenTimesTheLimitsIT`.
