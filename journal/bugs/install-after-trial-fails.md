# `install` failed on a healthy host after a trial

**Found by** a model that tested the operator's tools.

**How it showed.** It said "does not stay up", exited with 2 and skipped the hook.

**Cause.** An agent that the new cluster numbers differently restarts once, by design. One inactive moment counted as a failure.

**Fix.** After a first gap the 10 s begin again, and only a second gap fails.

**Cost.** A node that cannot start is reported 2 s later.

**Test.** `InstallFaultsIT.aNodeMayRestartOnceAsARenumberedAgentDoes`.
