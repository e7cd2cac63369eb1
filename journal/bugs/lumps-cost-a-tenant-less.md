# A tenant with one large job got more than its share

**Found by** a model that tested job rules.

**How it showed.** A tenant with one job got 1,800 MB, while one with five jobs got 1,584. In runs of 800 MB the second got 544 to 750.

**Cause.** Tenants were charged in seconds, at a price that each report itself lowered. A large job's bytes are reported in larger lumps, and so were cheaper. Its first lumps were also cut down, as if they were deleted files.

**Fix.** Accounts are in bytes, and only their bounds go by the cluster's rate. [Each report now counts in full](tenants-pay-for-what-is-left.md).

**Cost.** None measured. A tenant can still lead by what has not been reported yet, which is up to 64 MB of each shuffle on each host, and a second.

**Test.** `TenantsTest.aTenantWhoseBytesAreReportedInLumpsPaysForThemAll`.
