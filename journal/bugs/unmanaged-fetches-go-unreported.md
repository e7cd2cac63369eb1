# Fetches stayed unmanaged while all reports were clean

**Found by** models that tested the agent, Spark and Tez.

**How it showed.** Five different faults each stopped all help, and `/api/problems` stayed empty.

**Cause.** Each report looked for one cause, and none at the outcome. A hook that had found no server counted as working, and one readable output silenced the check of the agent's user for good.

**Fix.** `Unmanaged` counts each application's missed and managed blocks. The other two now go by what is true at present.

**Cost.** `status` exits 1 for up to ten minutes after a job whose files are on none of the disks.

**Test.** `HooksTest.fetchesThatStayUnmanagedAreAProblemUntilTheyAreManagedAgain` and `aHookThatHasFoundNoServerIsNotCounted`; `AgentUserTest.whereUsersCannotTellItIsJudgedByTheFilesThatItFinds`.
