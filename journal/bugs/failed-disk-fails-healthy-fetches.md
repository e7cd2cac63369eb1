# A failed disk failed a healthy disk's fetches

**Found by** a model that tested [looking blocks up on arrival](../looking-up-on-arrival.md). The hook closed a shared connection 8 to 10 times, and all 8 fetches of the healthy disk ran out of retries.

**Cause.** A look-up that failed over 200 ms after its request closed the connection, in case the outage was younger than the request. A few cold indexes take that long.

**Fix.** The hook tries such a look-up again each second, and serves the other fetches meanwhile. It refuses after as long as a client's retries would last, by the server's settings.

**Cost.** Such a fetch from a failed disk is refused 15 s later than by plain Spark.

**Test.** `MissingFilesIT.aLookUpThatWasLateAndFailedIsTriedAgainAndClosesNoConnection`.
