# A host that had left made observed nights count as managed

**Found by** a model that tested the answers about nights.

**How it showed.** After one host had been retired while `active`, a night with every agent in `observe` was called managed. So were the jobs that a trial left out, and the live page did not show the trial.

**Cause.** The leader kept each host's last mode until that host reported another, and reports did not tell of a trial.

**Fix.** `Management` counts a host only while it is connected, and a host in a trial only for the jobs that it names. With no agent connected, the saving is not known. A partly managed night is compared with no other. The live page names the hosts in a trial.

**Cost.** One more field in an agent's report. An agent of 0.3.0 in a trial still counts as active for all jobs.

**Test.** `SavingsTest.aHostThatLeftWhileActiveMakesNoLaterNightManaged`, and the two after it.
