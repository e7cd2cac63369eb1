# A state disk that was mounted late locked its host out

**Found by** a model that tested the core.

**How it showed.** A retired host made a new key in the bare mount point, and joined with it. The mount brought back the old key, and the host had no lease after the next change of leader.

**Cause.** A node takes up any sound pair with its own name, and the key that the roster had was then hidden under the mount.

**Fix.** An agent writes its listed key and certificate back if its directory comes to have another key, or has none and now lies on another device or path. [A deleted key stays deleted](agent-writes-back-shut-out-key.md).

**Cost.** One more small read for each question.

**Test.** `FaultyHostTest.aHostKeepsItsKeyWhenItsDiskIsMountedLate`.
