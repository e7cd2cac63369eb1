# An agent that started on a hung `state` disk refused commands for good

**Found by** the test of the core, model-run.

**How it showed.** Without TLS, an agent was replaced while the disk of `state` hung for 10 s. Long after the disk had come back, `mode` and `drain` were refused
with the right token. Only a kill or a restart of the supervisor ended that.

**Cause.** `StatusPort` read the token once, and gave the server the outcome for good.

**Fix.** It tries every 5 s, as for the saved mode, and the server asks for the token at each action. The server no longer reads the file a second time, which had no time limit.
Tries take turns, so that one that was given up cannot wake and replace a later one's token.

**Cost.** While the disk hangs, each try leaves a waiting thread behind, as those for the saved mode do.

**Test.** `SupervisorIT.commandsWorkOnceTheAdminTokenCanBeRead`. No test covers the turns.
