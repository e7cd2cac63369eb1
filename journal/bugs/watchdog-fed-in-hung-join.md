# An agent that hung while joining was never replaced

**Found by** a model that read the code.

**How it showed.** It was not run. A first start that stuck in a call to its disk would have looked alive to systemd for ever.

**Cause.** [A thread fed the watchdog](watchdog-kills-waiting-agent.md) for the whole wait.

**Fix.** It feeds only while a try has ended in the last five minutes.

**Cost.** Such an agent is replaced after six minutes and not one, since a sound try can take four.

**Test.** `WatchdogTest`.
