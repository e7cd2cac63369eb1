# A lapse left a client only part of its timeout

**Found by** a model that tested Spark's connector. With a timeout of 6 s and an overloaded disk, three fetches timed out just after an agent's kill. That run was not repeated.

**Cause.** Up to 4 s could have passed since the last sign of life. The requests then went to a disk, with what was left of the timeout.

**Fix.** Before requests go unreleased, their client gets a sign of life, as do those of the thread's other connections. Only a sign or an answer restarts the hook's clock.

**Test.** `GateTest.aClientHasItsWholeTimeoutForRequestsThatALapseSendsToTheDisk`.
