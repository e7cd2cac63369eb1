# `verdict` said "no answer" of an agent that had answered

**Found by** a model-run test, as a lead. It was then shown on an agent of 32c34be.

**Cause.** A page that the agent lacks and an agent that cannot be reached gave the same value. An agent that only forwards lacks that page too.

**Fix.** `verdict` tells them apart. It still leaves the host out and exits with 1.

**Cost.** None.

**Test.** `CommandsTest.aVerdictTellsAnAgentThatMeasuresNothingFromOneThatDoesNotAnswer`.
