# A bad sector was read again and again

**Found by** a model that tested the connectors.

**How it showed.** The drive tried one unreadable sector 30 to 44 times, against 13 for plain Spark. Each try stops it, so sound reducers took up to four times as long.

**Cause.** A failed run was forgotten, so each later load of that block or its neighbours covered the sector again.

**Fix.** `FailedLoads` leaves the range to the server for 30 s, and twice as long after each further failure. No run reads across it.

**Cost.** After a passing error, the runs that it struck are not read ahead for 30 s.

**Test.** `PageCachePathTest.aBadSectorIsLeftToTheServer`. The case now has 17 tries.
