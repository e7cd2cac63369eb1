# Refused knocks flooded a server's standard error

**Found by** a model that tested a full `/run`. The hook wrote a line each second.

**Cause.** It leaves out a complaint that equals the last, but each names its knock, and each knock has a new name.

**Fix.** The complaint leaves that name out.

**Test.** `LoadingIT.aDoorThatTakesNoKnockIsReportedOnce`.
