# One memory for the cache and for bytes on their way

`scheduler.memory` is "the most shuffle data that this agent may hold", but it bounded only the cache. Each connection
could also hold a window and two chunks, 3 MB, and a gate does not bound connections: a fetch leaves its disk when its last
byte has been read, and one from the cache never passes a gate. A few hundred stalled reducers would have doubled the
memory. This was found by reading, not in a run.

| Option | Verdict |
|---|---|
| A fixed part for transit, first come first served | Flows that the planner starves on purpose would fill it and stop the urgent ones. Not built |
| Each running fetch reserves a window at the gate | Misses cached fetches, opaque connections and replies that have left the disk, and reserves 2 MB for a 10 kB block. Not built |
| Stop all reading when it is full | Needs a queue of waiters, and a socket that is already selected still reads a whole chunk. Not built |
| A connection reads only while it holds less than is free, and at most half of that | Kept |

The last is the dynamic threshold of a switch's shared buffer. With `n` stalled connections each ends with about
`1/(n+1)` of the memory, and so does the free part. A connection is blocked only while it holds something, so the only event
that it ever waits for is its own bytes leaving, and there is no list of waiters to get wrong. One that holds nothing may
read 1 kB, which is the whole overshoot. The limit is applied to the size of the read itself, before the bytes exist.

The cache is emptied only by sending, so it must not take everything: it leaves a twentieth. Staging already did.

Two things followed.

- Room can now vanish without a write, when another connection takes it. "Was full" used to be noted at the write, and a
  connection that was stopped later would never have been told that it had drained. It is now noted when someone asks.
- A receiver with no memory drops the chunks of a stalled reducer. It must not report their serial numbers: the sender
  would take each acknowledgement for a loss and send the window again at the speed of the link. The next probe finds it.

`GatewayTest` stalls 20 clients, whose windows come to 640 kB, on 100 kB of memory, and checks the peak.
