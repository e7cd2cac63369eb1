# A tenant with one big job got 95% of the bytes

**Found by** the test of the disk scheduler and steering, model-run. The other tenant ran a series of small jobs.

**Cause.** A shuffle's progress was reported only when it had shrunk by an eighth, and each round's time was charged to whoever had reported in it.

**Fix.** Progress is also reported every 64 MB. Every byte has the same price, which is the cluster's time for a byte over about the last 20 s. The big job then got 40 to 41%.
A shuffle's last bytes were still free, since it had left the list by the next round. With those charged it got 46%. Deleted files look like fetched ones and
would have set the price for minutes, so a round charges a tenant for no more than all have fetched lately. Half of that was too tight for honest lumps.

Fair charging exposed two more faults in `JobRulesTest`, which had passed because its big job was undercharged.

- That job ended after 33 s or after 56 to 58 s, depending on trifles. The flood spent its own turns on its smallest jobs, so the rest fell overdue together and took
  every turn for 20 s. While another tier waits, a tier now spends its turns on its oldest fetch once that nears 46 s. Four variants then ended after 36 to 37 s.
- A tenant could be owed only the 20 s that a deadline may borrow, so whatever the borrower took before it was stopped was forgiven. It can now be owed 25 s.
  That night's big job ends after 50 s, and not 58 to 60.

**Cost.** One more report from a host for each 64 MB that it sends.

**Tests.** `TenantsTest.aTenantWhoseBytesAreReportedInLumpsPaysForThemAll` and the two after it, `PageCachePathTest.theControllerHearsOfAHugeShufflesProgressAsOftenAsOfASmallOnes`,
and `JobRulesTest.aTenantsFloodLeavesAnotherItsShare`, which is unchanged.
