# A drain of an agent of 32c34be cut a fetch, and exited with 0

**Found by** the test of the operator's tools, model-run.

**How it showed.** `drain` printed "restarted" and exited with 0, though the agent had cut a fetch at the limit. Under the limit, that agent also cut one fetch in each of five drains.

**Cause.** That release counts no cuts, and the command took the missing count for zero.

**Fix.** The command says that such an agent may have cut fetches, goes on to the next host, and exits with 1. The cut itself is the old program's, and Spark retries the fetch.

**Cost.** The one drain that replaces an agent of 32c34be exits with 1 even if it cut nothing. The changelog's step says so.

**Test.** `CommandsTest.aDrainGoesOnButIsNotCleanIfAnAgentCannotCountItsCuts`.
