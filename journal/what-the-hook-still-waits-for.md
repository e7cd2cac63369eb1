# What the hook still waits for

**Problem.** The hook should only delay. A reading of its code listed where it did more.

| It did | Now |
|---|---|
| Look for each answer's file on Spark's thread | It looks only after Spark's own `open` has failed |
| Take the DataNode's dataset lock | [It takes none](bugs/held-read-opens-block-late.md) |
| Copy all its calls for a new agent, under the lock that new streams need | It lists them under the lock, and encodes a few at a time as the agent reads |
| Start `mkfifo` in a pod | It still does, on its own thread, once for each agent. Java 8 has no other way without native code |
| Keep Hadoop's held blocks open | It still does. The server has opened them, and keeps as many open for a slow reducer |

**A hung disk still stops a server's thread once its requests go**, at the last limit or after the agent's death. Plain Spark stops at once. Nothing was built for it.

| Rejected on paper | Why |
|---|---|
| Holding such a request for ever | Other traffic keeps its connection from timing out, so its map would never be run again elsewhere |
| Refusing it, or closing its connection | The hook cannot tell a hung disk from a swamped one, whose fetches would have ended |
| Reading its first byte on another thread before it goes | After an agent's death that is every request, and the server can still stop at a later byte |

A thread does now turn to its other connections after 10 ms at a disk, so one connection's released blocks no longer all go before another's.
Two tests in `FetchesIT` are expected to fail: `aRequestForAHungDiskThatGoesAtTheLimitDelaysNoOtherDisksFetch` and `afterTheAgentsDeathAHeldFetchWaitsForNoOtherDisk`.

**While a thread waits for a disk, its held connections get no sign of life.** A plain server's would hear nothing either. Another thread cannot write one, since only the server's knows where a message ends, and owns the cipher's state.
`FetchesIT.aHeldConnectionGetsSignsOfLifeWhileItsThreadReadsAnothersBlock` is expected to fail.
