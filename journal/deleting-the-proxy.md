# Deleting the proxy

**Problem.** Once Spark, MapReduce and the lab had [the hook](hook.md), over a third of the agent served only sites that had not yet moved, and could still fail their jobs.

**The proxy's last commit is aa103bbe**, and the supervisor's is e9b1ae08. Its manual is `docs/proxy.md` there, and [its figures](earlier-figures/proxy.md) are kept.

| Step | Lines of the agent's main code that went |
|---|---|
| The supervisor, drains, and the checks of changed settings | 4,923 |
| The gateway, the tunnel, the parsers, the reducer's jar, and what the session and adapters kept for them | 11,207 |

The archive went from 61 to 49 MB by leaving the lab out.

## An old host

| It still has | Option | Why not, or why |
|---|---|---|
| `gateway` | Refuse the file | The port is closed either way, and the host would lose its scheduling too. Operators' commands read the same file during the upgrade |
| | **Start, log an error, and fail `doctor`** | Chosen |
| A unit that runs `supervisor` | Run an agent | The unit lacks the directory for hooks and the watchdog, and would hide that the port has gone |
| | **Exit with 2, and name the step** | Chosen |
| YARN's health script | Delete it | This was done first. But YARN kills a host's containers if the script is missing, and forgets the setting only at a restart |
| | **Ship one that does nothing** | Chosen |

The upgrade and the way back were followed on one host with TLS, from the archive of 0.2.0, without systemd. Two real Spark applications with a
`repartition` ran at all times, 16 in all. No task failed or ran again, and every answer was right. The mode and a shut-out held, and `explain` gave the same figures for the old shuffles
after both nodes had restarted.

## What the supervisor had been doing besides

Its tests were ported wherever their subject remains, and one then failed. A killed agent keeps its locks while a hung disk holds one of its threads. The supervisor had lent the next agent its sockets, but
nothing let it have the hooks' door. The lock now names its holder, and a successor takes the door from a zombie. The status port stays with the old process until the disk lets it end.

A thread of the agent used to take marks off if the event loop stalled. A hook does that by its own lease, so the thread went.

## What is lost

The proxy saw a host's own tasks send their requests, but only in the lab and for MapReduce. That settled which of two Spark stages that start together reads a shuffle. Real Spark hosts never had it.
