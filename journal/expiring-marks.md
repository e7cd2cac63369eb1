# Marks that end by themselves

A mark is an option of the server's socket. A [paused or killed server](bugs/killed-server-keeps-marks.md) cannot take it off, and one that is short of cores does so late.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The agent copies each marked socket with `pidfd_getfd` | It needs the right to trace the server, which Yama denies, and fails when agent and server stop together. A paused agent would also keep closed connections open |
| `SO_LINGER` of 0, or destroying the socket | Bytes are lost that a plain server would have delivered |
| Leaves steer only hosts that send a heartbeat | Only Linux switches could |
| The kernel writes the marks, and hooks none | Marks could not be tried without root, and the lab reads them from sockets |
| **The kernel clears marks that are not renewed** | Chosen. It needs no process to run |

[An earlier experiment](bugs/k14-paused-agent-keeps-marks.md) was put aside because it needs root. The agent's unit now runs one script as root before the agent starts, and an agent that finds no rules marks nothing.
So the default is safe either way. The agent itself gets no right: `CAP_NET_ADMIN` would be too much for a user that jobs often share.

## What went wrong on the way

- **Linux 7.3 refuses `ip dscp set` in a user namespace.** The lab's kernel routers run in one, so they turn expiry off, and rely on hooks as before.
- **nftables 1.0.6 refuses to look up raw bytes in a set of a named type.** The key was therefore the client's port alone. It is now [the server's port](bugs/renewing-marks-swamps-agent.md).
- **A new lease would have brought a paused server's old mark back.** The agent renews nothing for a server until its hook has answered the orders to unmark.
- **`install` keeps an operator's lines only if the new unit lacks their key.** It now compares whole lines for `ExecStartPre`.

## Slack

| | Before | Now |
|---|---|---|
| Marks end, after the agent's last answered request for a lease | 160 ms, if the hook has a core | 130 ms in the hook, and 140 in the kernel |
| Holds end, after the agent's last renewal | 150 ms from its reading | 100 ms from its sending. A loaded hook of 0.3.0 keeps its 150 |
| The longest stop of the agent's loop that frees no request | 110 ms | 80 ms |

The lab's forwarder stands for a host's kernel, so it obeys the same renewals. With that, the checker again holds every packet to 200 ms and to its epoch.

## On the wire

Four slow readers fetched from Spark's service over a link between two namespaces, with agent and server as an ordinary user, at a load of about 90. Each figure is from one run.

| Paused | The last marked packet left after | With the hook of 0.3.0 |
|---|---|---|
| The controller | 106 ms | 74 ms |
| The controller and the server | 103 ms | 89 ms |
| Those and the agent | 72 ms | 103 ms |

## Cost

An active agent wakes 25 more times a second, and sends a datagram for each server and mark whenever its lease is renewed. Every packet that the host sends passes three rules. None of this was timed.
If the rules are flushed while a server is paused, its marks stay until it wakes. The unit's line was not run under a real systemd.
