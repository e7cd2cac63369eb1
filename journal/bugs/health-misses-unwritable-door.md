# `/health` missed a hook directory that could not be written

**Found by** the audit of the hook, and a model that tested the agent.

**How it showed.** With no inodes in `/run`, or no right to write there, no hook could connect and `/health` was ok.

**Cause.** The agent checked only that its directories existed.

**Fix.** It makes a file there every second, and `/health` gives the error.

**Cost.** None measured.

**Test.** `PorterTest.aDoorThatTakesNoFileIsAProblemWhileThatLasts`.
