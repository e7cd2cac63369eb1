# Telling a lost chunk from a waiting one

Chunks are lost when a spine or a leaf dies, so they must be sent again. But links have strict priority, and the planner
starves low classes on purpose: a chunk may rightly wait for many seconds. TCP's answer, a timeout, would resend a starved
flow's window again and again into the very queue that holds it.

| Option | Verdict |
|---|---|
| A timeout that backs off | Any value is either slow after a dead spine or wasteful in a low class. Not built |
| Switches report drops | A dead switch reports nothing, and a real one has no such message. Not built |
| A TCP connection for each path | A move then strands bytes in a kernel buffer that cannot be recalled. Not built |
| A 41-byte probe on the chunk's own route | Kept. It queues behind the chunk, so its answer proves the loss |

`TunnelTest` holds a flow in class 7 for 45 s at a time, and no byte is sent twice. After a dead spine at most one window
is.

A probe cannot follow a chunk whose steering has been withdrawn, since nothing steered may leave after a lapse. Such chunks
are simply sent again after 200 ms without progress. That costs at most a window for each move, and is also what frees a
starved fetch when the controller goes.

## Why there is a handshake

Sending the first request with the opening would save a round trip. But a late repeat of it, arriving after the connection
has ended, would hand the server the same bytes on a new connection. With the handshake such a repeat opens an empty
connection, which is reset. Spark keeps its connections, so the round trip is rarely paid.

## Hashing each fetch without parsing

The model hashes each fetch, and connections are reused. The agent takes a new flow key when a block starts. The `stock`
forwarder may not parse, so it takes one whenever the client has spoken. That is exact for the replay, which has one fetch
at a time on a connection. Real Spark asks for several blocks at once, and under `stock` they may share a path.
