# A hook in Hadoop's ShuffleHandler

**Problem.** MapReduce was the last user of the proxy. A fetch crossed three proxies and needed a jar in the reducer, and an encrypted shuffle gained nothing.
A request could only be held whole, so the scheduler needed [bundles](hadoop.md), whose waits no gate counted.

Figures are from [two rigs](../experiments/hadoop-hook/README.md), on one spindle of a 32-core machine that other work kept at loads of 50 to 250. Times are rough, and seeks say more.
[The manual](earlier-figures/0.3/hadoop.md#on-a-real-kernel) has the final race.

## What to hold

| Option | Why not, or why |
|---|---|
| The request | The server has not checked it yet, and its idle timer runs meanwhile. In a prototype, a job with a short timeout failed |
| Each map's write, told to the agent as its turn comes | The agent would see one map of 20, and could not read the others from their disks meanwhile. Not built |
| **Each map's write, with all told at once** | Chosen. Status 200 shows that the signature was good. The gate then holds a token for each map, and a write waits for its token |

So the gate, the protocol and the agent's streams are Spark's. It also makes no difference that Netty 3's server starts three maps at once, and Netty 4's one.
By their sources, 2.10.2, 3.2.4 and 3.3.4 to 3.3.6 use Netty 3, and 3.4.0 is the first on Netty 4. The project's tests put the ShuffleHandlers of 2.10.2 and 3.3.6 before 3.5.0's other libraries.
`HadoopIT` also passed once with the whole of 2.10.2 and of 3.4.1, on Java 8.

## A sign of life

A reducer's timeout restarts at any byte, and a reply has no room for a spare message.

| What goes early | Why not, or why |
|---|---|
| A block | It [triples a night](quiet-connections.md) |
| A byte of the block | It costs a seek |
| The map's whole header | It can go only once, and the reducer then reserves memory for a block that is not coming |
| **One byte of that header** | Chosen. It has at least 41, of which the last is kept. At 4 s each they last 160 s |

Only the last was built. A reader with a timeout of 1.5 s outlasts a hold of 4 s with it, and fails without it.
It [failed jobs whose connections broke](bugs/broken-hold-blames-every-map.md), and gave way to the whole header and bytes of the block.

## A lapse gave a whole reply away

With blocks of 2 MB, the hook took 11.1, 16.1 and 15.6 s, and lost to the proxy twice. Each slow run had let about 316 requests go, which is one reply for each of 16 reducers.
A new agent's first turn took up to 0.3 s on this machine, so its lease lapsed. But the count rose for seconds afterwards: the gate had decided once to let everything go, and each map then kept its thread at the disk.
It now looks at the lease before each request.

| | Let go | Seeks | Seconds |
|---|---|---|---|
| Decided once | 0, 315, 316 | 289, 796, 797 | 11.1, 16.1, 15.6 |
| Before each request | 16, 19, 16 | 323, 317, 317 | 12.8, 14.1, 12.8 |

That code had a second fault, which touched Spark too. Holds that outlived one lapse were not woken at the next, and could wait 4 s for a paused agent.

## Abandoned replies

Cached maps are released together, and the scheduler dropped every released block that was not sent whole. These runs have blocks of 2 MB, and reducers that hang up at a fifth of their maps and ask again at once.

| | Read for about 1,250 MB | Seconds |
|---|---|---|
| Dropping them | 2,253, 2,308 | 25.6, 23.4 |
| **Keeping them** | 1,825, 1,464 | 18.4, 15.0 |
| The proxy | 1,974, 1,864 | 20.2, 19.2 |
| Direct, with memory for every file | 1,247, 1,266 | 13.8, 15.3 |

Direct still wins here. A block that has reached the socket counts as sent, though its reducer never reads it, and 160 to 200 were sent twice.

Most of that loss had a narrower cause. Sent blocks are dropped in batches, and one that had been asked for again meanwhile stayed in its batch. A request now takes it out. At loads of 80 to 100:

| | Read for about 1,250 MB | Seconds |
|---|---|---|
| Before | 1,511, 2,076, 1,499 | 15.9, 19.7, 14.9 |
| **After** | 1,297, 1,326, 1,323 | 14.1, 12.9, 14.0 |

It now about ties direct, which has memory for every file against the agent's 400 MB. Given that memory too, the agent read each byte once, in 11.5 s against 13.5. A second such run took 41.5 s, probably because the whole machine was out of memory just then.

## Hadoop's own use of the cache

Maven Central has no native library, so the rig gives Hadoop's Java code its `posix_fadvise`. Read-ahead starts with a block's transfer and stays within it, so a held map causes none.
Version 3.5.0 never dropped a page in plain text, probably because Netty closes the file before it tells the server. Version 3.3.6 does, and so does TLS. That makes plain Hadoop much slower: 23,000 seeks under TLS, against 1,300.

It costs the hook something too: 600 to 1,400 seeks in place of about 400, for 1 to 4% more bytes. With `manage.os.cache=false`, encrypted runs had 362, 689 and 372. I guessed that the agent's look for lost pages read dropped blocks again, and then that
Hadoop's read-ahead came late. With either turned off there were still 580 or more, so the way in which dropping causes them is not known.

That setting also cures plain Hadoop, while its host has memory for every file. It then beat the hook, by 18 to 21 s against 25 to 29, with about 1,200 seeks. The load was over 200, so the hook was probably short of processor time, but that was not shown.
Repeated at loads of 70 to 140, with no change made for it, the hook won all three runs: 13.1, 12.8 and 22.7 s against 16.6, 15.4 and 23.7. In the slowest, its lease lapsed on 422 requests.

## Marks

Hadoop closes each connection once the last byte is in the socket, so a closed socket that still sends is the usual case. `ss` showed it marked, on both Netties. A handler now takes the mark off
before each close. Netty 4 closes a socket after a failed write without asking its handlers, so a marked one has that turned off, and the hook closes it.

A server that wakes from a pause looks at the lease before each answer and after each write. While it is paused nothing can be done from inside, and an agent would need the right to trace it.

## Real jobs

Real sorts ran in a NodeManager to which the hook was attached while it ran. In five of them the agent was paused or killed 51 times in all, each time just after it had reported held requests.
One of those had keep-alive, and reducers that were short of memory. In a sixth, the proxy of 0.2.0 was replaced by the hook amid holds. All were right, with no failed fetch and no task run again.

The rig's first version proved nothing, though it passed. `jq -e` succeeds on no input, so it struck agents that had not yet started.

## Health without the proxy

The proxy noticed a frozen service, since requests came through it. A frozen hook says nothing, just like an idle one. Waiting for its pipe to fill would take two minutes, and the process's state shows only `SIGSTOP`.
So the hook answers a renewal each second.

For an agent of the wrong user, the first attempt counted directories that its watcher could not list. But Spark's are watched only once something names them. Fetches whose files are not found, from a server of another user, are simpler evidence.
