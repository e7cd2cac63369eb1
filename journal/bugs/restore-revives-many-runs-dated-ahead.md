# A restore brought back over 100 forgotten runs that were dated ahead

**Found by** the test of the [fix for one such run](restore-revives-forgotten-run-dated-ahead.md), model-run.

**How it showed.** 101 runs dated a year ahead were forgotten, and `runs.txt` was saved and later restored. YARN still listed them, and all were stored again. With 100, none was.

**Cause.** Over 100 such runs shared [one order by pattern](forget-run-dated-ahead.md), which reached into the future. A restore honoured such an order only if it named one run's id.

**Fix.** The order reaches only to the newest run that has begun, and lists the starts of the later ones in a new field. Up to 100 went by their ids, for as long as [9b87c53a could be a replica](../one-release-back.md).
A saved order that does reach into the future, as 9b87c53a wrote them, is restored for the runs that are still dated over a day ahead.

Restoring such an order whole would also delete the job's real runs since then. An order for each run could push earlier ones out of the log's 1,000.
The field of 761a2d4b narrowed an order that reached ahead, so a replica that ignored it [lost stored runs](old-replica-drops-runs-after-forget.md). This field widens one, so ignoring it loses nothing.

**Cost.** A replica of 9b87c53a keeps those runs, where it dropped the job's real runs with them. If a leader's clock is behind by all the stored nights, a source's runs from before those are learnt after the `--forget`.
An order takes about 7 bytes for each start. Formats keep their numbers.

**Test.** In `StoredRunsTest`, all seen failing: `manyRunsDatedAheadThatASavedLogHadForgottenStayForgotten`, `aJobsLaterRunsStayWhenItsForgottenRunsWereDatedAhead`,
`aSavedOrderThatReachesIntoTheFutureCostsOnlyRunsThatAreFarAhead` and `noOrderReachesToTheRunsToCome`.
