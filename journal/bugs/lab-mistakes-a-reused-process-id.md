# The lab waited for, and killed the children of, whoever had a dead child's id

**Found by** the long test of `foreflow run`, model-run. The killing was found by reading the JDK's source for the hang.

**How it showed.** `foreflow run scenarios/soak.yaml --faults 220` once hung as it shut down, in `Child.killAll`. Its only child left was the janitor, and a reaper thread was polling a process that was not its child.

**Cause.** The machine has 32,768 process ids, and threads take them too, so a long run sees them reused. Two calls of the JDK go by the id alone. `Process.onExit`, on a process that has been collected already, waits for the id's new owner to end. `descendants` lists the new owner's children, which `killAll` then killed, whoever had started them.

**Fix.** `Processes.awaitEnd` uses `waitFor`, and `Processes.descendantsOf` lists nothing unless the process is still the one that was meant. Every such call in the product and the lab now uses them. In the product, the supervisor could have waited in this way for a dead relay, and then started no other.

**Cost.** None.

**Test.** `ChildIT` gives a dead child's id to another process, in a namespace of ids. Without the fix the kill did not return, and the other's child died.
