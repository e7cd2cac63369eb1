# Hadoop: a request that cannot be split, and a proxy that must not die

The adapter itself worked on its first run against real Hadoop. What took work was two properties of Hadoop's protocol
that Spark's does not have. All figures are single runs on a machine shared with other work; the current ones are in
docs/performance/hadoop.md.

## One request, many disks

A request names up to 20 maps and is signed, so the agent can hold it but not cut it. The first version gated the first
block and merely counted the later ones. With one disk a host that is exact. With three it was hardly a gate at all: 134 s
under `local` and 158 s under `foreflow`, for a shuffle that balanced disks would serve in 20 s (2 hosts, 18 maps, 20
reducers, 18 GB, about 27 s of it spent starting tasks).

The load chart showed why. One disk sat at a quarter of its rate while the others idled. Each released request walks on to
the next disk; a disk that is past its knee is slow, so requests collect there; the other disks are then empty, so their
gates release more. The gate was feeding the collapse.

| Option | Outcome |
|---|---|
| Stop reading at a block's boundary until the next disk has room | Right on real disks. In the model a stream counts while it is held, and it has opened before the agent sees its header. Not built |
| Stop a socket buffer before the boundary | The waiter keeps its place on the old disk, so two full disks wait for each other. Not built |
| Take a place on every disk that the request has yet to read (`Walks`) | 81 s. No collapse, but only four requests run on a host, so disks idle |
| Read each block into the cache through its own gate, then release the request (`Bundles`) | 74 s. Needs memory for whole requests |

Both were kept: bundles where they fit, and walks for larger requests and for `local`, which has no cache. Leaving `local`
at 134 s would have made the product look twice as good for no merit of its own.

Those two runs say little about the difference between the designs, because Hadoop picks each output's disk at random and
put six or seven of nine on one disk, which then set the pace. With 64 maps on four disks a host, which evens that out,
walks took 71 s and bundles 58 s (stock 151 s).

A reducer that is short of memory abandons a reply and asks again. Dropping its cached blocks would read most of them
several times, so they are kept for 10 s. In the test that provokes this, 8% of what was read went unused.

The first run with bundles crashed both agents until the supervisors fell back to forwarding, and the sort still validated.
A standing plan that arrived during a read into the cache tried to steer it, as if it were a fetch. The same fault lay
unnoticed in the other two kinds of read-ahead.

## A tie with `local`, and a head start

With one saturated disk a host, no order can beat `local`'s makespan. The first comparison was 41.8 s against 35.8 s, and I
suspected the gate. It was YARN: it had put four maps on one host and two on another in that run alone. YARN gives up on a
host after a few heartbeats but will hold out for a rack, so the lab now calls each host a rack.

What prediction does offer is the two or more seconds between a launch script and the first request, when the disks are
idle. Reading into the cache then gives 2% to 10% on the demo. The first version also did it for requests too large to be
bundles, and 82% of those bytes expired before their request passed the gate; it now leaves them alone.

Predicted share was at first exactly 0.75 on four hosts. The scheduler had learnt from Spark not to predict same-host
fetches until it had seen one, and Hadoop's reducers all ask at once.

## The agent's death killed a reducer

With the usual advice (a short connect timeout, fetch retry) I expected an agent's restart to cost seconds. The fault run
had 13 failed fetches and lost a reducer. Hadoop retries a reply that is cut, but a request that has had no reply gets only
the JDK's one immediate retry, which finds the port closed. Holding requests is what a gate does, so the reducers on the
dead agent's host failed most of their maps within 15 ms, and five is a limit that no setting changes.

| Option | Outcome |
|---|---|
| Client settings | They shorten the stall and do not touch the limit |
| Hand the listening socket from the supervisor to each agent | No extra hop, but Java cannot pass a socket to a child |
| The supervisor listens on the wildcard address behind the agent's exact one | No extra hop, but it exposes the port on every interface. Not built |
| The supervisor holds the port, relays, and asks again | Chosen. The same run then had no failed fetch and no lost task |

It costs one more loopback copy on the reducer's host, which I have not measured at real rates, so `front` is optional. At
first it asked again only on a connection that had never had a reply, since a repeated request's reply could land in the
middle of an earlier one. It now follows replies by their lengths, and gives up for good if requests ever overlap. Its
patience is a count of attempts. I tried a clock, and a request that had been held for 15 s was then not repeated.

## One per cent behind `local`

On `hadoop-mix` each disk has 34.7 s of reading, and `local` ends 35.5 s after the first request, so only an earlier start can
win. Reading on a reducer's launch gave about 1 s, and one trial of a fifth stream could cost half of that. The logs showed
1.5 s more in which maps had ended and YARN had launched no reducer yet. So the disks now start on a guess.

| Guess | First request to last byte, s | Makespans, `foreflow` against `local` |
|---|---|---|
| None | 34.4 | 46.9 against 47.3 |
| The lowest partitions | 34.3, 33.9 | 45.3, 44.4 against 46.5, 44.8 |
| The smallest of the first eight blocks | 37.7, 33.6 | 47.0, 44.2 against 45.9, 44.1 |
| And not in outputs older than the agent | 33.3, 33.0 | 45.6, 43.9 against 46.5, 45.6 |

The middle rows read up to 0.8 GB for nothing. I blamed partition 0, whose request is too large to be a bundle, and changed
the order, but the waste stayed. The previous policy's outputs were still on disk when the agents started; they guessed on
those, and the memory was taken until the real maps had ended. A restarted agent would have done the same. The 37.7 s is
YARN putting a map on the wrong host.

## Abandoned replies

A reducer that is short of memory closes the connection and asks again, which counted as unpredicted: a share of 0.67. The
closing is now itself the prediction, and the share is 1.00. It is an honest figure and a small gain, as the lead is a few
milliseconds. Spark does not get the same rule, because there a closed connection usually means a lost executor.

## Encryption

An encrypted shuffle uses the HTTPS proxy, which was not set, so it went around the agent unnoticed. The proxy now takes
CONNECT, to shuffle ports only. Decrypting would need the cluster's keys in every agent, and was not considered.
