# Requests waited for the agent's own bookkeeping

**Found by** a model that tested the agent under stress.

**How it showed.** Ten tasks that read 20,000 partitions in ranges took 12 to 21 s, and 1.5 s with no agent.

**Cause.** The cache's book goes partition by partition. That work comes in slices, so the lease was renewed on time and the holds stood. Only a wait for a core counted as being late, and not even that with `streams_per_disk` set.

**Fix.** `LoopDelay` also counts the loop's own work while it leaves no time to sleep. After about 1.5 s of either, hooks hold nothing until the loop has caught up. That is so under a set limit too, as it is for a paused agent. Empty partitions also cost less.

**Cost.** An agent that needs over 85% of a core gives up its holds, and its set limit, while that lasts.

**Test.** `LoopDelayTest`, with `HooksTest.anAgentThatIsShortOfCoresHoldsNothingUntilItHasThemAgain`. On a busy machine the case took 4.8 to 5.7 s, and 5.6 s with no agent.
