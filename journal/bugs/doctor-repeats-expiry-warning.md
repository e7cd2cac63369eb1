# `doctor` printed one warning of expiry eight times

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** With a certificate near its end, the same line came before the findings again and again.

**Cause.** `doctor` reads its files afresh for each question, and each reading had its own memory of what it had logged.

**Fix.** That memory is the process's.

**Test.** `TlsTest.aProcessThatReadsItsFilesSeveralTimesWarnsOfTheirExpiryOnce`.
