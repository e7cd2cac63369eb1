# A follower's refusal of the token hid the leader's answer

**Found by** the case for [a repeated `--forget`](repeated-forget-misses-upgraded-replica.md), model-run.

**How it showed.** With the leader's token, `jobs --forget` said that it takes the admin token. The leader had said that no run matches. "The runs may yet be forgotten" was hidden likewise.

**Cause.** The command asks every replica, and printed the last refusal. Without TLS each replica has a token of its own.

**Fix.** Any other refusal goes before one of the token. If there is none, the command prints what each replica said.

**Cost.** None.

**Test.** `LeaderOptionsTest.aFollowerThatRefusesTheTokenDoesNotHideTheLeadersAnswer`, seen failing.
