# A restore locked out a reinstalled host

**Found by** a model that tested the fixes to joining.

**How it showed.** The controllers were restored from before a host got a new key under its old name. It lost its lease, and the discarded key was admitted again. 0.3.0 does the same.

**Cause.** Nothing in [a host's copy of the roster](../giving-back-the-roster.md) showed that its key was the later one.

**Fix.** Each entry counts the changes of its key, and the higher count wins.

**Cost.** The leader adds up those counts for each question.

**Test.** `RandomRosterTest.aReinstalledHostKeepsItsNameThoughTheLogGoesBackToItsEarlierKey`.
