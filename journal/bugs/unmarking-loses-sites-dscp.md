# Taking a mark off lost the site's own DSCP

**Found by** a model that tested steering, from reading. A socket with a DSCP of 8 had 0 once it had been steered.

**Cause.** The hook wrote 0.

**Fix.** It reads the option before the first mark, and puts that value back.

**Cost.** Up to two system calls for each marked connection. A packet whose mark the kernel clears still gets 0.

**Test.** `LastMarksIT.aSocketGetsItsOwnDscpBack`.
