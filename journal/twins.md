# The same faults with and without the hook

**Problem.** The hook's tests had mock agents, and none compared a hooked server with a plain one. So nothing noticed when the hook turned a passing fault into a failed job.

**Decision.** `TwinsIT` runs two real servers side by side, one with the hook and a real agent. A seed gives both the same reads and faults. It does so for Spark's service, the ShuffleHandler and a DataNode,
with ordinary, slow and unscheduled readers. The hooked side may fail no read unless the plain one does, and take at most 5 s longer than the plain one's slowest.

| Form | Faults |
|---|---|
| Short, with no root | The data vanishes and returns, or refuses access. The agent is paused, and killed |
| Long, on [spindles](../lab/spindle) | The same but for the kill. The disk also hangs for 7 s, fails reads, fills, and is unmounted |

On f8a86fc8 both forms fail for Spark, when the data vanishes. The long form also showed that [a failed read-ahead slowed later reads](bugs/failed-read-ahead-slows-later-reads.md).

**What it does not show.**

- Each side has one disk, so nothing is said of a hung disk's neighbours.
- Spark's indexes are in its memory. Without them plain Spark fails a fetch for good too.
- A DataNode gives up a block that it cannot find, with or without the hook. Both sides then fail reads, and the test does not compare how many.
  Counting them showed that [a held read opened its block late](bugs/held-read-opens-block-late.md).
