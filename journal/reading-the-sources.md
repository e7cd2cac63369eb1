# Reading the sources

**Problem.** The adapters and the Raft binding passed their tests, but those tests share their author's beliefs about Spark,
Hadoop and MicroRaft. So each belief was read against the published source jars: Spark 4.3.0, Hadoop 3.5.0 and MicroRaft
0.9. Of Spark 3.5.10, only the matching of replies, the log lines and the local directories were read.

The formats were right. Every real fault was in what a peer assumes without saying so on the wire: an order, or what
counts as a sign of life.

## Spark

### A wrong answer

A request over 200 MB is fetched to disk, with `StreamRequest`s. Each reply carries its request's name, so the agent took
streams to be independent, as they are for chunks. But `TransportResponseHandler` never reads that name: it gives the reply to
the oldest open callback on the connection. All the tasks of an executor share that connection. The agent changed the order
in two ways: [a more urgent stream overtook](shared-connections.md), and a request that it could not label passed the held
ones, even in `observe` mode. Two tasks then got each other's blocks, each whole and well formed.

No run had shown it. The replay gives each fetch a connection of its own and fetches to memory, and the demo's scale keeps
blocks far below 200 MB. `SharedConnectionTest` puts an agent between Spark's own client and service, and got a wrong block
on its first run.

| Option | Verdict |
|---|---|
| Never hold a download | The largest blocks, which matter most to a disk, would have no gate |
| Give the connection up as opaque at an unlabelled download | One cached partition would end gating for the executor's life |
| Put all of a connection's downloads in one order, and release what is held before an unlabelled one | Kept. Chunks may still overtake downloads |

### A trickle is silence

A stream that yields keeps 1/64 of its disk, "so that its reader never sees silence". Spark's idle timer sits behind its
frame decoder, and sees only whole messages. The trickle also kept the read from ever counting as overdue. In
`DiskGateTest`, two 600 MB blocks behind a steady run of urgent ones had 270 and 309 MB left after 119 s. A read now stops
yielding when it is 60 s old.

### The rest

| Belief | The source | Now |
|---|---|---|
| 10 s is long enough to connect to the local server | Spark waits 120 s | 120 s. No test |
| Only AES and TLS hide fetches, says `doctor` | So does `spark.authenticate.enableSaslEncryption` | It warns |
| The agent can take `spark.blockManager.port`, says `doctor` | An executor that finds its port taken binds the next | It fails the check |
| Pushes pass beside gated fetches | They share the fetches' connection, which an upload turns opaque | Documented |
| A job's timeout is the only one | The service closes idle connections by its own | Documented |
| Executors keep port 7337 when the service moves | On YARN they fall back to `yarn-site.xml` | Documented |

**Found right:** frame lengths and type numbers; the order of chunks in `FetchShuffleBlocks`, batched or not, and in the old
protocol's `OpenBlocks`; that a stream's chunks must be asked for in order; that a download's data lies outside its frame;
the hash from a file's name to its directory; the log lines; and that a reset is retried. Checksum diagnosis and merged
blocks use calls that the agent passes on unread.

## Hadoop

Nothing here can change a byte.

| Belief | The source | Now |
|---|---|---|
| `JAVA_TOOL_OPTIONS` in `admin-env` is a harmless way to set the proxy | It reaches every container, whose other HTTP calls then get 403, and is joined to a job's own value with a colon | The manual and `doctor` suggest the reducers' admin options first. That way has not been run |
| A read timeout of 120 s is enough, says `doctor` | It must outlast the gate's 160 s | It wants 180 s |
| `fetch.retry.enabled` is off by default | It follows `yarn.nodemanager.recovery.enabled` | So do `doctor` and the manual |
| Reducers ask only for hosts of the topology | They use the name in YARN's web address for the node | The refusal is logged as a warning, and not only for debugging |
| A server that is down looks the same through the proxy | A refusal is retried for 180 s, but a reset fails the fetch. The front's 15 s, and Java's one repeat of a GET, make 30 s | Documented. More patience would also delay the report of a host that is really dead |
| Holding a request costs the server nothing | It counts towards `max.connections`, and a kept-alive connection is closed after 5 s | Documented. Java's repeat covers the second |

**Found right:** the URL and its limit of 20 maps; that the signature covers the port and the list; the reply's length and
segment headers; the index's lengths, with compression and with encrypted spills; the place of the launch script; the 429
that may come before any request; and the penalties.

`framework_conf` does not follow XInclude or expand variables, as Hadoop's reader does. The agent then asks for its
directories to be listed, and `doctor` assumes defaults.

## MicroRaft

| Belief | The source | Now |
|---|---|---|
| A failure on the loop stops the replica | MicroRaft catches whatever `runOperation` throws, and counts the entry as applied. After running out of memory there, the next snapshot would lack it | The failure is kept, and stops the replica before any snapshot |
| A period of `Integer.MAX_VALUE` turns its reports off | Scaled to ticks, it overflows with an election timeout over 43 s, and the task is always due | The task is never scheduled |

**Found right:** every promise that MicroRaft makes after a flush leaves through `send`, where it waits for the real one. A new
leader takes its whole log for flushed, which holds because its vote requests waited for a sync. It counts itself only up to
`flushedLogIndex`. Any prefix of an append is valid. The forced snapshot is skipped when one is already marked at that index.
Its queries and membership changes are not used, and it starts no thread.

It also swallows failures in its handlers and in `send`. To Raft those are lost messages, so they were left.

### A second wipe

A and B hold an entry that C lacks. B is wiped and rejoins, and A is wiped before B has caught up. B had stored a ballot, so
it counted as sound, the next round lowered its floor, and C led without the entry. That was a documented limit.

An empty disk now stores its first floor in its ballot. My first version counted it as lost until its own log reached that
floor. A test showed that this also stopped a cluster whose third replica had everything, and it needed an exception for
`replica recover`. Now the floor travels in answers, and the disk counts as lost only if no log in the round reaches it.
That needs no exception. The rule only ever withholds a floor, so the model's safety results stand, though it does not
model the rule. It can stop a cluster that lost only an uncommitted entry, since nobody left can tell. Old disks are still
not noticed.
