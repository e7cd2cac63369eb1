# `bench datapath` failed when one of the agent's threads ended

**Found by** a model that timed the fixes.

**How it showed.** One run stopped with `taskset could not keep the agent to cores 30,31`.

**Cause.** `taskset` lists a process's threads, and gives up at one that has ended meanwhile.

**Fix.** The benchmark runs it up to five times.

**Test.** None, since the race was seen only once and was not repeated.
