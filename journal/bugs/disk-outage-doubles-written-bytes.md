# A disk's outage added its outputs to a shuffle again

**Found by** a model that tested the core.

**How it showed.** After two outages of 5 s, `explain` said that maps which wrote 100 MB had written 300.

**Cause.** `FetchMeter` added an output's bytes each time that it was found.

**Fix.** A host's written bytes are the most that it has held of the shuffle at once.

**Cost.** None.

**Test.** `ReusedIdTest.anOutputThatIsFoundAgainAfterItsDisksOutageIsNoNewRunAndCountsOnce`.
