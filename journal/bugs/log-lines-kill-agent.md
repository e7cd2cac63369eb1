# One job's logs filled the agent's heap

**Found by** a model that tested the agent.

**How it showed.** 6,000 logs that each listed 250 long directories ended two agents in turn with `OutOfMemoryError`.

**Cause.** Logs, and paths in a log, were each bounded, and their product was not. The same held for lists that name an executor, for unfinished lines, and for what Tez's tasks read.

**Fix.** All four are charged in bytes to one share of 48 MB, `log_text`. An application that finds no room is named, and that log's text is dropped.

**Cost.** None measured.

**Test.** `SparkAdapterTest.logsThatListTooMuchCostOnlyTheirOwnApplication`.
