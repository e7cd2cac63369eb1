# After an agent's restart, a connection's end held a live block

It came with e610181d, which tried to narrow what is left of [an earlier bug](restart-forgets-deleted-shuffle.md).

**Found by** a test of that commit on Spark's real service, model-run. Its script was lost, so the case was rebuilt from the code.

**How it showed.** Two applications had files of the same names and no logs, so a new agent could not tell whose they were. One connection ended before its block came, because the client went,
and another because the service restarted. Nothing was deleted. On a busy connection, other blocks of those shuffles then took 23 s in one run, and had not come after 30 s in another. They took 0.1 s if no connection had ended early.

**Cause.** The agent took any end of a connection for a sign that a file which it had not found was deleted.

**Fix.** The commit's code is undone, and those blocks took under 0.1 s in both runs. Three narrower signs were considered, and none was built:

| Sign | Why not |
|---|---|
| Only an end that the service causes | A service that restarts causes one too |
| Only an end between a reply's head and its body | A service that stops while it waits for its disk looks the same. And a reset can lose the head, above all on a busy connection |
| Only the second such end for one fetch | With the restart's own cut, that uses all three retries of the other tasks. Live blocks on the same connection would still be suspected |

**Cost.** The earlier bug's remainder is as wide as before e610181d, and the README says so. Spark's own client fetched a deleted block beside live ones, on a busy machine:

| | Runs in which live fetches failed for good | Failed in such a run |
|---|---|---|
| Through the agent, with the commit undone | 5 of 5 | 1 to 8, of 47 to 83 |
| Straight to the service | 4 of 8 | 1 to 8, of 96 to 132 |

A failed fetch costs more than a held one. But it takes a cancelled task and a deletion as well as the restart, and Spark has that fault by itself. The hold came from the agent alone, and hit jobs that had deleted nothing.

**Test.** `SparkAdapterTest.suspectsNoFileBecauseAConnectionEndedBeforeItCame`, which was seen to fail with the commit. It replaces the commit's three tests, which were of the suspicion.
