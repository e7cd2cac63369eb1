# A supervisor missed an agent that offered its sockets late

**Found by** a model-run reading of changed tests. `withoutStateAnAdoptedAgentsSettingsOutliveIt` had been given a wait for that offer before it started the next supervisor.

**How it showed.** With that wait taken out, and a build that offered 4 s late, the new supervisor started a second agent from a file that should have been refused. The first
served on, unsupervised, for the 90 s that the test waited. An agent that is paused as its supervisor dies, and wakes during the next one's first look, is missed in the same way.

**Cause.** An agent that answered but offered nothing was taken to have a supervisor. The new one looked again only if its own agent failed to start. Without `state`, and with other ports in the file, it did not fail.

**Fix.** While an agent answers and offers nothing, the supervisor goes on looking for 3 s.

**Cost.** A supervisor that is started by mistake beside a live one spends those 3 s at each look before it exits with 2. Its test took 27 s where it had taken 10, in one run each on a busy machine.
An agent that answers for 3 s before it notices its supervisor's end would still be missed.

**Test.** `HandoverIT.anAgentThatWakesDuringTheFirstLookIsAdopted`, seen failing. The test above has its old timing again.
