# On a busy machine, `doctor` said "cannot listen" beside a sound agent

**Found by** a model that ran the tests on a busy machine.

**How it showed.** `DoctorTest` and `HookChecksTest` failed now and then.

**Cause.** A node's first answer loads classes, which took over the 2 s after which it answers 503. `doctor` took that answer for another program's.

**Fix.** The 2 s are counted in ticks of the server's thread, so its own work does not use them up. `doctor` asks three times after a 503, and then says that the agent does not answer.

**Cost.** `doctor` takes longer beside a hung agent.

**Test.** `StatusServerTest.aServersOwnWorkIsNotHeldAgainstItsNode` and `DoctorTest.anAgentThatIsSlowToAnswerIsNoStrangerOnItsPort`.
