# One kill of an agent aborted a Spark job with default settings

**Found by** the test of Spark's data path, model-run. The manual had admitted that maps might run again, and said that the job goes on.

**How it showed.** A job with a `repartition` before its last stage ran on two executors of one host. The shuffle service paused, and the agent was
killed while an executor's `getHostLocalDirs` call was open. The task reported a failed fetch. Spark cannot roll back a result stage whose input is
indeterminate, so it aborted the job, in 2 of 2 runs. [A drain that reached its limit](drain-limit-aborts-a-job.md) did the same.

**Cause.** Spark repeats a fetch, but sends this call once. It crossed the agent as any call does, so the agent's end reset it. Holding the ports, the
standby and the drain's notice all protect only connections that have not been accepted.

**Fix.** A connection from the agent's own host now outlives the agent.

- The call after `accept` puts copies of six descriptors into a vault: the client's socket, a socket for the server, and a pipe for each direction.
  Bytes then move only by `splice`, so each is in a socket or a pipe whenever the agent dies. The next agent, or the forwarder, takes copies and carries on.
  It needs no parser's state, so authentication and encryption make no difference.
- The vault is a Unix socket that is connected to itself, and the copies wait in its queue. The supervisor holds it as it holds a listening socket, so it
  also passes through systemd's store, an orphan or a standby. The supervisor does nothing for a connection, and may be paused or gone.
- The agent still reads registrations and logins, from a peek at the bytes that it splices.
- A connection whose server opens a stream of shuffle blocks is let go, and is scheduled as before. A Spark executor either asks for directories or fetches
  shuffle blocks from its own host's service, never both. So is one that begins like HTTP, and one that either side has ended.

**Considered and not built.**

| Way | Why not |
|---|---|
| The supervisor carries the connection, or is sent the copies | Its restart would cut the call, and a paused supervisor would stop new connections |
| Peek, write, and only then consume, with no pipes | The successor would have to work out from TCP's counters what had been written. They count SYN and FIN, and a slip of one byte corrupts a stream |
| One queue with a message for each connection | Dropping one connection's copies would mean passing all the others through the queue. So the vault holds reusable boxes, each a vault with one connection |

The first build hung every connection that it let go: it asked a new channel for its loop before registering it, and logged the exception only at the level of debugging.

**What is left.** The kernel has no call that accepts a connection for two processes. An agent that dies between `accept` and its next `sendmsg` still resets that one
connection, however quick or slow the service is. With 200 to 300 new connections a second on an overloaded machine, 38 kills cut 2 of 61,588, which puts that
gap at about 0.2 ms once the code is compiled. With a connection every 0.3 s, `strace --seccomp-bpf` put it at 0.5 to 6.5 ms, in 18 connections to three new agents on a busy machine. The one that was traced had never reached the server. None of 186,036 calls on connections that were already open was cut. An executor makes one such connection
in its life, or again after two idle minutes. If the supervisor accepted instead, its own death would have the same gap, and its pause would stop the port.
Two ways that could close the gap were thought through and not built. io_uring can accept into a table that another process also holds, but an ordinary descriptor
comes back out of that only since Linux 6.8, and many hosts turn io_uring off. A process that shared the agent's whole table of descriptors would also keep open every
connection that must be reset. `KeptCallIT.aCallOutlastsAnAgentThatDiesJustAfterAcceptingIt` kills the agent at that very call, and is expected to fail.

A third way was built as a small C program, and failed: `accept` and `sendmsg` in one call of `io_uring_enter`, with the new descriptor's number guessed beforehand. The hope was that no signal
is acted on within one call. But the kernel cancels the second operation once a fatal signal is pending. Each row is of 1,000 kills of a process that did nothing but accept, on Linux 7.3:

| Way | Kills that cut a connection | Wrong descriptors kept |
|---|---|---|
| Two calls | 352 | 0 |
| One `io_uring_enter` | 295 | 0 |
| The same, beside a thread that opens files | 193 | 66 |

That kernel also refuses to send a ring over a Unix socket, so a ring's own table could be neither in the vault nor in systemd's store. Between `accept` and any second step, only one table
of descriptors has the connection. So the gap closes only if two processes share that table, and the JVM cannot start such a process without native code of our own.

For an agent that is only paused, the supervisor could copy its newly accepted sockets before killing it. That was not built. It would have to tell them from sockets that are being read, and fill
a box itself, and it would do nothing for a kill.

A vault has one offset for peeking, which all processes share. By reading, the supervisor and an agent peek at once only if a drain's successor starts unasked, and the paused supervisor
wakes into its sweep of marks during that successor's one pass over the vault. That was not shown, and nothing was changed.

An agent keeps up to 1,024 connections, or one for each 32 descriptors that it
may open, and logs when it cannot keep one. Nothing is kept without a supervisor of this release, or on the lab's `routes`.

**Cost.** Seven descriptors for each kept connection. Encrypted traffic from the same host, and all of that host's traffic in `pass-through`, stays kept and moves 64 kB at
a time. A connection that an agent has inherited is not parsed.

**Under real Spark.** Two hosts of two executors each ran 15 applications with Spark's defaults, each with a `repartition` before its last stage. 10 kills, 9 hangs and 11 drains
struck at random moments. The service was paused for each, so that 26 of them met an open request. No fetch failed for good, and no map ran again. A second run, with authentication, had the same result.
At 9b87c53a the same faults made 7 of the 15 applications run maps again.

**Tests.** `KeptCallIT` takes one connection through a drain, kills, a hang, the forwarder and a change of supervisor. `ServicesTest` changes gateways under 40 open calls, and ten times
in mid-transfer with all buffers full. systemd's store was not tried under a real systemd.
