# The steps for replacing a replica never brought its address to running agents

**Found by** the test of the operator's tools, model-run.

**How it showed.** Two controllers were replaced in turn by the manual, and `doctor` passed after each. Then the third was lost. The two newcomers had a leader, and no agent was guided.

**Cause.** An agent reads `controllers` only as it starts. The step said to edit the file and no more. `doctor` tried the file's controllers, and did not compare them with the running agent's.

**Fix.** The manual and the command say to drain the agents and restart the reporters. `doctor` fails if the agent's list, which it gives at `/api/controllers`, is not the file's.
An agent of 9b87c53a lacks that page, and is not compared.

**Cost.** None.

**Test.** `RunningAgentTest.failsForOtherControllersThanTheFileNames`, which was seen to fail without the comparison.
