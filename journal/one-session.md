# One session, with the hook as a source

**Problem.** The agent knew of a fetch only by carrying it. So 1.8 s without an agent aborted a default Spark job, and so did one badly timed pause.
[The hook](hook.md) takes the agent out of the path, but the agent could not use it. A request owned a buffer, a connection was a relay, and Spark's
deleted files, Hadoop's unchecked signatures and rate caps all ran through the classes that kept the book of held requests.

Figures are from a shared machine of 32 cores at a load of 30 to 70, with Spark's own server and client.

## The shape

| Option | Why not, or why |
|---|---|
| Dress the hook's events up as Spark's frames, and feed them to the parser | The prototype did. The parser, the relay and their special cases could then never be deleted |
| A second book for hooks, beside the proxy's | Deadlines, order, metering and steering twice, and two places to get them wrong |
| **One book with no sockets, and two sources** | Chosen. `ServedConnection` takes typed events, and a `Source` takes orders |

What only a proxy needs went into `proxied`, and the parsers into `frameworks.wire`, on which no adapter depends. The proxy's 54 tests of the old
dispatcher passed unchanged but for their wiring.

A hooked stream is three counts: asked, gone and answered. So it can join the book at any point, and one path serves a stream whose files are still being
looked for, one that a lapse has let go, and one that an earlier agent left half sent. There is no queue of deferred events.

A hook does not see a block begin, only its progress and its end. A server answers in order, so the oldest request that it has counts as begun. The first
version missed that for a request which the hook let go by itself, so its read took no place at the disk. A test found it.

## Whom to believe

In an executor the hook is a job's code. It could name another job's blocks, and so have their pages dropped, or register directories in another's name.

| Option | Why not, or why |
|---|---|
| Hear only the agent's own user | Executors with no service run as their jobs' users, and would gain nothing |
| A secret for each application | Jobs would need a setting |
| **Believe a user about that user's files** | Chosen. The kernel says who runs the hook, and one `stat` for each executor's directory says whose they are |

A job can still waste its own disk turns, as it can by fetching slowly. The heap is shared out by user, and 100 seeds of 3,000 random events each leave no
request, place or memory behind. One trap was a stream that ends during its lookup: giving its memory back at once would have let lookups pile up without limit.

## When to hold

`bench datapath` has every file cached, so a hold can only cost. This is the median time of one 10 kB fetch, in ms, against 0.18 to 0.24 direct:

| The hook holds | Time | Agent's cores |
|---|---|---|
| Unless all seems cached and no large block has been seen for a minute | 0.33 to 0.37 | 0.37 to 0.45 |
| Never while all seems cached, with no order for a stream that ends within its batch | 0.14 to 0.21 | 0.10 |

The first rule was meant to let a mark precede a large block. That was a wrong guess: a busy connection moves only every 2 s, so a mark that is 2 ms late changes nothing.

The second rule made the agent hear of everything 20 ms late. A shuffle that was written, fetched and deleted in 30 ms then counted as unmatched. So a server
that sends under about 750 blocks a second is still held, where the round trips cost little.

## Carrying on after a kill

An agent with 150 MB was killed halfway through 400 reducers of 40 blocks of 50 kB, and the files were dropped from the cache. This is what its successor read for the last 400 MB,
in one run each, and two for the last cell:

| The new agent knows | Every task fetches | One task in six read the files itself |
|---|---|---|
| Nothing | 565 MB | Not run |
| What the hook has sent | 400 MB | 776 MB |
| Also that gaps before every open stream are over | 400 MB | 400 MB |

The replay alone was expected to suffice. But tasks on the serving host never ask the server, so their partitions looked unread, and the scheduler read long runs
to reach them. Filling gaps assumes that tasks start in order, so it is skipped where over half of the range is missing. That case has only a unit test.

On one [spindle](../lab/spindle/README.md), 400 reducers, eight at a time, fetched 1,200 MB in blocks of 50 kB from 60 files, through an agent with 400 MB.
The kill came after 160 reducers. These are seconds, of runs in turn:

| Direct, `read_ahead_kb` 128 | The hook | Killed once | Until the next agent had met the hook |
|---|---|---|---|
| 65.2 | 10.1, 9.9, 10.0 | 12.0, 12.0, 12.1 | 2.0, 2.1, 2.2 |

So a kill now costs the agent's absence and nothing more, and the disk read at most 2 MB twice. In the prototype it doubled the stage. The direct run is not tuned.

Old calls are looked up newest first and one at a time. All at once, each would read the same indexes again, and each call for a deleted shuffle would search every disk.

## Steering

The hook sets marks, and the agent reads `tcp_info` over netlink, so the rules for stalls and moves are the proxy's. Two leases of 160 and 150 ms in a row would break
the 200 ms, so each renewal carries what is left of the controller's. With a real controller, a socket's mark was gone 112 to 163 ms after the controller was paused, and
100 to 152 ms after the agent was, in ten trials each.

On Linux routers, with a patch that went around the emulated disks, `routers-weak` took these seconds with seeds 11 to 13:

| Hashed | Steered through the hook | Through the proxy, on another machine |
|---|---|---|
| 98.4, 100.2, 95.3 | 26.2, 26.3, 26.9 | 29.0, 30.5, 29.9 |

In one run of `routers-lost-leader`, the last marked packet reached a leaf 157 ms after a fault. The protocol has no rate cap, since the scheduler caps no Spark fetch on a real kernel.

## Trying one application

A job used to opt in by its port, and a hook sees every job. A server cannot see a job's settings, so the operator names applications instead. Observing the others would have
let the scheduler plan loads for them that were then refused, so it does not hear of their files at all.

## The loop

The old loop visited every connection each 30 ms, and ran until nothing changed. Now only connections with something open are visited, and a turn ends after 512 steps or 5 ms.
That budget alone did not suffice. Loads that found their pages cached ended at once as plain tasks, each began another turn, and Netty runs such tasks for up to a second
before any timer. They now wait for sockets and timers.

## Why the lab still has proxies

An emulated disk is a proxy in front of the real server. A hook behind it would report a block as sent once it was in a socket's buffer, and at `scale: 64` a buffer
holds many blocks, so the gate would open far too early. It would also see every client as that disk, and mark a socket that crosses no emulated link. The tunnel needs an assignment's
basis and cap, too, which a mark does not carry. Either the disk's model must go under the server, or the lab's forwarder must be a third `Source`. `ProxiedConnection` is nearly that already.
[The model went under the server](lab-on-the-hook.md).

## No way without a jar yet

The service's log at `TRACE` names each block as it is sent, which the prototype found enough for most of the gain. It shows no request, so the scheduler needs an event for a
block that was sent unasked. It shows no wait either, so `verdict` would call every disk idle, and `doctor` would fail the host for having no hook. Those three must come with it.
