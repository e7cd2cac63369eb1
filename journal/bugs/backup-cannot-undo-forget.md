# A backup could not undo a mistaken order to forget

**Found by** a model that tested the operator tools.

**How it showed.** A saved `/api/runs.txt` brought back none of the 18 runs that had been forgotten by mistake, and nothing said why.

**Cause.** An order stands against every source, and nothing could lift it.

**Fix.** A leader that sees a saved log added to its sources lifts the orders that stood then and cover any of its runs, and logs each. A file that was there at a start or a failover lifts none, or it would undo every later order.
The orders are lifted, and not just passed over, since each later backup would otherwise hold both the runs and the order that drops them.

| Other way | Why not |
|---|---|
| An option `--undo` | It was built in commit 803baf62, and worked. It was a new command |
| Store which files have been read, and let only a new one lift | A file that has been among the sources since 0.4.0 would look new, and undo deliberate orders at the upgrade |
| Compare the file's date with the order's | A copy has the date of its copying, and two clocks would decide |

**Cost.** An entry of the log has a new field, which a replica of 0.4.0 skips: it stores the runs and keeps the order too. Moving a saved file to another path counts as adding it, so its orders must then be given again.
If the controllers are restarted to add the file, nothing is lifted, and the leader's log says what to do.

**Test.** `FollowingSourcesTest.aSavedLogThatIsAddedAfterAnOrderToForgetBringsItsRunsBackAndLiftsOnlyThatOrder`, and the two after it.
