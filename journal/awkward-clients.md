# Clients that stall, crowd, lie or vanish

Commit 32c34be was tested with clients that behave. With others it ran out of memory, refused live blocks, believed
refused calls and cut fetches in a drain. These are the decisions, by kind of fault.

## Memory

400 backed-up connections killed an agent in `observe`, and then the forwarder. Transit was allowed 1 GB, or any amount,
in a JVM with 512 MB of direct memory. The lab hid it with an option of its own.

| Option | Verdict |
|---|---|
| Only lower the limit | "Hold less than is free" halves the free memory with each frozen reader. After a few hundred, healthy connections read 1 kB at a time |
| Count the whole buffer that a queued slice pins | Exact for sockets. But the tunnel's chunks are slices of one shared buffer, and a test's peak read 941 kB against a bound of 260 kB. Dropped |
| A share of 32 MB divided by the number of backed-up sockets, under a limit of 256 MB | Kept. The total grows with the logarithm of the crowd, and a healthy connection beside 2,000 frozen ones still reads 16 kB at a time |

Short reads are moved to buffers of their own size, but only while more than 32 sockets are backed up, so the usual path copies nothing.

A frame's head was allocated at its announced length, so 160 connections that sent ten bytes each took 640 MB. Growing
with what arrives mends that case but not its kind, since a client can also really send 4 MB less one byte, or open streams
that it never reads. So heads, open calls and open streams all draw on one allowance, a third of the heap. What does not
fit is passed on unlabelled.

## Requests for deleted files

[The TPC-H entry](tpch.md) explains why the agent renamed a request whose shuffle had gone: the server would close a
connection that live tasks share. But the agent can be wrong about whose directory it is watching, and then it failed live
blocks, in `observe` too.

| Option | Verdict |
|---|---|
| Rename only for directories that the executor itself registered | Still a guess. Spark deletes and replaces an index when a map is run again |
| Do nothing | Brings back the failure of query 19 |
| Send the request unchanged, once the connection has been idle for 100 ms | Kept. A closed idle connection costs nobody anything, and a wrong guess cost 0.1 to 0.2 s in the case that used to fail |

The price is a connection that is never idle. There the request goes at its deadline, and the other tasks pay one retry.

## What the server has not accepted

A reply names only its call's id. A client with no secret sent a harmless call and a registration under one id, and the
agent took the first reply for the second's. Every call is now listed, pushes too, and a repeated id ends the parsing of
that connection. Spark's client never repeats one.

Hadoop has no call before the fetch, and its server checks the signature only as it starts to read.

| Option | Verdict |
|---|---|
| Check the signature in the agent | It would need every job's secret |
| Send every request on at once | No gate for Hadoop at all |
| Believe each host after one accepted request for the job | With thousands of hosts, most of a job's first wave would pass the gate |
| Believe a job after one accepted request, and doubt a host after one that was not accepted | Kept |

A stranger can still cause reading ahead for the requests that it has open before its first refusal. The cache's memory
bounds that. Requests that local reducers send through the proxy are still taken as a sign of a reducer before any server has
seen them, because that early sign is all their use.

## Encrypted connections

They streamed in turns, three for each disk, and a turn ended after 120 ms of silence. A host therefore gave about 25 large
replies a second for each disk, even from the page cache: 20.2 s against 2.0 s direct.

| Option | Verdict |
|---|---|
| End a turn sooner | The end of a reply and a seek look alike from outside |
| Take turns only when replies are slow | A server that is busy encrypting is slow too, and would be held to three threads |
| No turns | Kept: 2.0 s against 2.1 s direct |

No measurement had ever shown turns to gain anything, since the lab's disks cannot read encrypted requests and do not slow
them. Only the last option was built. The code for turns is `OpaqueTurns` at 32c34be.

## Draining

The drain counted labelled fetches up to their last byte from the server. It now asks every connection. The hard one is a
connection that cannot be parsed, where "the server spoke last and 2 s have passed" is the best evidence that there is. A
disk that pauses for longer between two replies can still fool it.

Holding new requests during a drain, to make a quiet moment, was rejected: the held ones are cut instead. A host that is never quiet needs the old and
the new agent to run side by side, which is not built. The command says what it cut.

## Vanished hosts

When the server closed an idle connection, the agent closed its half and waited for the client's. `TCP_USER_TIMEOUT` would
end that wait, but would also reset a frozen reader that a direct connection tolerates. The agent now closes after 30 s of
silence instead, with an ordinary close, so the kernel still delivers what it has.

## Readers that stop or crawl

A stream that the network starves looks just like a slow reader, and in the disk model it still counts against the knee. The
first rule took a place away only from a stream that stayed under 1 MB/s in the top class, four at a time.

| Design | 2,000 readers at 0.8 MB/s | Mean job of `sim-240-1gbit`, seeds 1 and 3 | Verdict |
|---|---|---|---|
| The first rule | Not measured | 47.5, 46.4 s | Leaves a disk locked by readers of a few MB/s |
| Take every place when the disk's streams average under 4 MB/s, in batches that double | 13 s | 50.4, 50.6 s | After 10 s of a starved network it had opened 200 streams, and the disk collapsed when the network recovered |
| Crawlers keep their places, and other shuffles share one more | 105 s | 63.0, 58.5 s | A bug: it took "some streams were lifted" for "these were", and so took starved streams for stopped ones |
| The same, mended. Crawlers lose their places once a fetch has waited 23 s | 33 s | 49.5, 48.7 s | Kept |

Those figures did not last. After other changes to the scheduler and the planner, the same rule lifted so many starved streams that the
night took 425 and 395 s, against 363 and 325 s under the first rule. Places were never taken there: the lifts alone did the harm.

| Lifting | Makespan, seeds 1 and 3 | Mean job |
|---|---|---|
| The first rule | 363, 325 s | 52, 51 s |
| For a whole second | 425, 395 s | 83, 82 s |
| Until the stream has sent 1 MB | 386, 351 s | 64, 62 s |
| And only when every stream of the disk is silent (kept) | 361, 330 s | 61, 59 s |

So the makespan is back, but the mean job on this link-bound night is still 16% longer than under the first rule, for a reason not yet
found. And readers in a lower class that crawl without stopping are not suspected.

## A fetch behind a frozen one

On 200 machines, with a rack cut off for 12 s, one disk idled for 13.5 s behind four fetches to that rack. Reading the code gave a
cause, which a unit test then showed: only the fetch that was streaming on a connection was reported as held back. The next is
released once the connection owes little, and if the reader stops just then, it has a place at its own disk, gets no byte and is
never suspected. One such fetch was enough to protect the disk's other stalled streams too. Every fetch that the server has is now
reported. The 200 machines were not run again.

## Unchecked requests that come together

To keep unsigned Hadoop requests from causing reads, a job's requests went straight to the server until it had accepted one. That was
meant to let one through. But reducers start together, so a dozen passed the gate before the first answer, and the disk collapsed. No test
saw it. The demo did: 46, 66 and 80 s where 32c34be took 32 and 35, and `local` was slower too. Our first guess was YARN's placement of
maps, but every host had served the same bytes. The history showed 12 to 15 fetches ending together on one disk.

Now a shuffle has one such trial at a time, and its other requests wait for the verdict, for 5 s at most. The demo takes 32 to 36 s on a quiet
machine, and took 44 and 51 s beside four other labs. `faults.yaml` and `hadoop-faults.yaml` were run once after this change. The four
promises held, and in the first of them placement once took 2.5 s to resume, on that crowded machine.
