# Fetches waited at idle disks while the agent read what was cached

**Found by** a model that played `many-applications-hang-agent` again on a busy machine.

**How it showed.** With 500 applications on 24 disks in memory, fetches waited up to 6.7 s at gates with nothing in flight. The agent did not say that it was behind.

**Cause.** Reading ahead filled the event loop with some 6,000 loads a second, all of cached pages. An agent that is behind holds nothing, but it judged that by Linux's counts for its thread, to which a collection looks like sleep.
On a busy machine, a loop that was in its tasks for 99% of the time had run or waited for a core for only 69 to 82%, under the 85% that counts as behind. With that check switched off, the case failed at 8.3 s.

A second cause needs no busy machine. A fetch went before cached runs only if its block was short, and the whole host's last 64 loads had been cached. One disk that really read was enough to prevent that.

**Fix.** The loop times its own tasks by the clock, so whatever delays them counts. And any fetch goes before all runs once it has waited for a second in which its own disk's loads have read nothing.

**Cost.** An agent gives up its holds a little sooner on a busy host, and for 1.5 s after one task has stood still for that long.

**Test.** `AgentLoopTest.aLoopWhoseTasksStandStillIsBehind` and `PageCachePathTest.noFetchWaitsBehindRunsThatAreCachedWhileOtherDisksAreRead`.
