# A `front` was accepted before `listen: 0`

**Found by** a model-run test of the supervisor, as a lead. The test below confirmed it.

**How it showed.** The settings were accepted, though the front can pass no fetch on.

**Cause.** The front connects to the address in the file, and the agent listened on a port that the kernel had chosen.

**Fix.** Such a file is refused, as one with clashing addresses is.

**Cost.** A first start with it exits with 2.

**Test.** A row of `SettingsChangeTest.theProxyTakesNoOtherPort`, seen failing. `HandoverIT.withoutStateAnAdoptedAgentsSettingsOutliveIt` used such a file, and now has a real address, so that its supervisor still accepts the file and only the agent refuses it.
A second, model-run reading found that test weaker for a new wait, which hid [a bug](woken-agent-is-never-adopted.md) and is gone, and gave it 20 clients, since its one had caught a misplaced front in only one run of three.
