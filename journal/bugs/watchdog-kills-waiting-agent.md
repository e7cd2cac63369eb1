# systemd's watchdog would kill an agent that waited to join

**Found by** a model that read the code beside systemd's.

**How it showed.** It was not run. A first start that waited a minute for a leader would be killed, and again each minute.

**Cause.** The agent fed the watchdog only once it had joined, and systemd counts from the start.

**Fix.** A thread feeds it for as long as the agent waits to join.

**Cost.** None.

**Test.** `WatchdogTest`, which covers the new method and so could not be run without it.
