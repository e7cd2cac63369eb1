# Bringing an agent back within two seconds

## The problem

[The third audit](a-third-audit.md) found that with TLS a new client waited 2.5 to 4.3 s for a restarted agent, and up to 7.3 s under load.

## Where a start's time went

A log of class loading gave the answer in a minute. Of 1.8 s, 0.8 s lay between reading the certificates and the next step, and hardly
any of it was TLS. Netty's `SslContextBuilder` probes for Bouncy Castle, which is on the class path for `foreflow certs`. The JVM then
verifies that 9 MB signed jar and sets up its curves. Netty also stretches a password 10,000 times for a key store that never leaves memory. The JDK's own
`SSLContext` with a JKS store takes about 0.2 s. So the audit's cure, serving the port before setting up TLS, was not needed.

## Options

Times are from the fault until a new client has an answer, with TLS, from `experiments/agent-restarts/gaps.py` on eight idle cores.

| Design | Killed, s | Hung, s | Drained, s | Memory |
|---|---|---|---|---|
| b54f342a | 2.4-2.7 | 2.4-3.1 | 2.7-2.9 | 162 MB |
| The JDK's TLS context, and a drain that loads the next agent first | 1.7-1.9 | 2.3 | 0.5 | 142 MB |
| That, and a standby that is always loaded | 0.2 | 1.3-1.4 | 0.5 | 222 MB |

| Also considered | Verdict |
|---|---|
| Class-data sharing | Halved a cold start, from 1.8-2.1 s to 0.9-1.2 s on a shared machine, and saved 8 MB. But the archive is 28 MB, belongs to one JVM and one set of jars, and took a 7 s training run on the host. Busy cores slowed starts two to three times, so it would still miss. Not built |
| The supervisor forwards new connections until the agent is back | Passes the check at once and for no memory. But Spark keeps its connections, so the executors that came in that second would stay unscheduled for the rest of their shuffle. That is worse for jobs than waiting. Not built |
| Loading libraries on several threads | The profile promised 0.5 s, for a list of classes that would go stale. Not built |

The standby's 80 MB would be an eighth of the page cache on the benchmark's starved hosts, so it is kept only where the agent's share of
spare memory is 2 GB. Starved hosts have the second row, and miss 2 s after a hang.

## A loaded agent was still slow

The first standby answered after 0.6 s. It had built its objects, but had never opened a connection, shaken hands or written JSON. It now sends one
byte to itself through TLS, which leaves 0.1 to 0.2 s. Netty's flight-recorder events were another 0.1 s of class loading, and are off.

A hang is now mostly its detection. Silence was counted in polls, and each poll reads every thread's state, so a second took 1.3 s. It is
now timed by the clock, with at most two periods for one poll, which still excuses a pause of the whole machine. The worst of ten hangs under load was then 1.92 s, so an agent that uses no processor
now gets the documented second from its last beat, and not 1.15 s. One that spins keeps the longer time, since a full collection looks the same.

## What still misses

A hang on saturated cores. One early run took 2.3 s, while by my mistake a second rig was starting on the same eight cores. But a clean run of `faults` at 1cbf79cf
also took 2.02, 2.06 and 2.48 s, so the audit's check failed there. The same seed had passed on the same machine at 18fd18f4, and this time the
machine did a tenth less work. Detection took 1.1 s each time. The rest was the standby's start, about 0.25 s of processor time stretched four or five times.
An independent run at 00a909dc, at a load of 50 to 110 on 32 cores, missed eight times, after kills and drains too, and by up to 1 s. The seven that I looked into had the same
shape: the old agent was gone on time, and the next took 0.7 to 2.6 s from there to its first heartbeat.

| Tried or considered | Outcome |
|---|---|
| Loading and verifying all of the agent's own classes in the standby | 546 classes after the start instead of 680, and 0.16-0.22 s instead of 0.19-0.25 s. Most of the rest are lambdas and libraries. Dropped |
| Killing a stuck agent after 0.6 s | Would gain 0.4 s, and risks killing healthy agents on the same busy hosts. Not tried |
| Rehearsing a whole start in the standby, against a throwaway server and controller | The likely cure. It needs an agent that can be closed, which today ends only with its process |

## Marks from a stalled agent

The audit saw three packets with marks 234 to 326 ms after their lease, each from a new agent whose loop had stalled. Warming up makes such stalls shorter,
but a loop can stall for other reasons. Each look at the lease now publishes its end, and a second thread clears every mark 15 ms after that. The loop may also
stall between its look and setting a mark, so it sets none while that thread has found the lease overdue. Only a pause of the whole process is left.
