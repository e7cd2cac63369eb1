# A warning from `ip` or `tc` stopped the reporter

**Found by** a model that read the code.

**How it showed.** A program that warned and then answered gave a parse error in place of the counters.

**Cause.** Standard error was merged into the JSON.

**Fix.** It is read apart, and only gives the reason for a failure.

**Cost.** One short thread for each call.

**Tests.** `LinuxPortsTest`.
