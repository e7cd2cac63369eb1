# The port outlives the agent

## The problem

At 32c34be each agent bound its own ports, so they were closed for about 0.8 s at every restart, and for good after any fault
that kept the next agent from starting. Spark retries fetches, but never `getHostLocalDirs`. One drain between two stages reran
all 16 maps of a job. A typo in the topology, made while the agent ran and met at the next `drain`, ended the agent and then the
forwarder, which read the same file.

## Who holds the socket

| Option | Verdict |
|---|---|
| A relay in the supervisor, as for Hadoop's `front` | A second copy of every byte, and it could not repeat Spark's calls without parsing them. Not built |
| `SO_REUSEPORT`, with the new agent bound before the old one leaves | Covers a drain and not a kill, and Linux resets what is queued at a socket that closes. Not built |
| systemd's socket units | Java 17 inherits one channel, an agent has up to three, and the lab has no systemd. Not built |
| `spark.shuffle.readHostLocalDisk=false` in the set-up | Works, but sends every same-host block through the service. Needed all the same: see below |
| The supervisor binds, and passes descriptors over a Unix socket | Kept |

The worker asks for each address, so a supervisor need not understand the settings of a newer agent. For the same reason it keeps
the last settings that worked as text. The Unix socket is abstract, so a full disk cannot stop it, and it answers only the
supervisor's own children.

[Ten kills and drains](../experiments/agent-restarts/README.md) reran 16 maps before, and none in each of four runs after. The
window that remains is a call that an agent has accepted when it dies. That is a millisecond or so for each pair of executors,
or the whole second for which an agent hangs.

## The setting is needed after all

The first manual asked for `readHostLocalDisk=false` only around a supervisor's restart, at the price of "some maps". That was a
wrong guess, made on idle cores. A separate fault check killed supervisors on busy hosts: the port was refused for 5 to 8 s, Spark
resubmitted the stage at once after each refused call, and four attempts were gone in 3.8 s. The job failed. Nothing of ours
outlives the supervisor, so the setting is now part of the set-up and `doctor` fails without it. The supervisor also binds its
ports before it starts a worker, which only narrows the window.

The same check found that on busy cores with TLS a new connection waits 2.7 to 7.3 s in the queue at each restart. A drain could
start the next agent before the old one leaves. That is not built.

## Netty's epoll transport lost bytes

Adopting a descriptor needs it. The first run of the gateway's tests lost 300 kB: on `EPOLLRDHUP` Netty reads a socket to its end
whether or not reading is on, and that came before the relay had a listener. Queueing those bytes would have mended the test and
kept the worse half: a server that closes after its reply, as Hadoop's does, would put its whole socket buffer in the agent's
memory for each slow client.

`PausableEpoll` strips that flag. Its first form also took an idle socket out of the epoll set, since a hang-up is reported
unasked and without end. Netty 4.2.13 then never adds it back, and most tests hung. An idle socket is now edge-triggered.

## What to do when the agent will not start

The old rule, that a first start with bad settings exits with 2, is right for a person at a terminal and wrong for a host that
reboots. Now the supervisor goes down a ladder: the files, the last settings that worked, plain forwarding. The price is that a
mistake can go unseen, so each step is listed at `/api/problems`, `doctor` fails for it, and `drain --all` stops at the first
host that comes back with a new one.

A disk that hangs is worse than one that fails, since the start never ends. Each of an agent's own files now gets 5 s. With `state`
and `history` on a mount that never answers, the agent served after 27 s.

A worker's heartbeat was written by its event loop to a pipe, which fills after 1.8 hours of a paused supervisor. A thread now
writes it, after the loop has run a timer.

JMX at a fixed port killed every worker, 49 in 40 s, because workers got the supervisor's options. Giving such options to the
agent alone would have been nearer the operator's wish, but the supervisor's JVM has taken the port before any of our code runs.
