# `doctor` went on warning after the agent had been let in

**Found by** a model that tested the operator's tools.

**How it showed.** With `SupplementaryGroups=` in its unit the agent read tables, and `doctor` still said that it could not.

**Cause.** `doctor` opened directories with its own rights.

**Fix.** The agent tries its disks, logs and DataNode's directories when asked at `/api/access`, and `doctor` goes by that. Its own rights count only if the agent does not say.

**Cost.** None.

**Test.** `DoctorTest.goesByTheRightsOfTheRunningAgentAndNotByItsOwn` and `AgentCommandIT`.
