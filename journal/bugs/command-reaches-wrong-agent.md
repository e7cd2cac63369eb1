# Commands acted on whichever agent answered

**Found by** the test of certificates and the operator's commands, model-run. `mode` and `drain` for host 1 changed host 0, and
reported success.

**Cause.** A command kept only an address. Any node's certificate would do.

**Fix.** A command sends nothing until the certificate is the named agent's, checks the `host` in its status, and sends the host's
number with each change, which the agent checks too.

**Test.** `CommandsTest.anotherHostsAgentIsLeftAlone` and `setModeRefusesAnAgentWithAnotherHostsCertificate`.
