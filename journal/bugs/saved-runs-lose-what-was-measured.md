# A restore lost the time saved of runs that the master still listed

**Found by** a model that tested the operator's tools.

**How it showed.** `night` said "Saved: nothing, since no agent was active" before the controller's directory was lost, and "Saved: not known" after the restore.

**Cause.** A saved run replaced a stored one only if it added an end or shuffles.

**Fix.** It is also taken if it adds the saving. The two are merged, so that neither file nor log loses a measurement to the other.

**Cost.** None.

**Test.** `StoredRunsTest.aSavedLogAddsWhatWasMeasuredAndTakesNothingAway`.
