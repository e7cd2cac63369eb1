# The lab on the hook

**Problem.** Real hosts had [the hook](hook.md), but the lab's agents were still proxies, because its emulated disks and links had to carry the bytes.
So every demo and fault night tested a data path that no host ran, and the proxy could not be deleted.

Figures are single runs on a shared machine of 32 cores, at a load of 60 to 230. They show agreement, and are no measure of speed.

## Where the disk's model goes

| Option | Why not, or why |
|---|---|
| A parsing proxy in front of the server, as before | The hook would see a block end once it was in a socket's buffer |
| The forwarder as a third source of the agent's events | The lab would still not test the hook |
| A Netty handler that delays file regions | The hook takes an answer that stands still while its thread is free for one that waits for the client. Every wait for a disk would look like a slow network |
| **Make `sendfile` itself wait** | Chosen. It is what a disk does. Four call sites in Netty serve Spark and Hadoop, and give the file and range with no parser |

Only the last was built. It stops a server's thread, so a server needs a thread for each connection. The replay's had one, which made a perfect gate. These are seconds for `tiny`:

| | `stock` | `local` | `foreflow` |
|---|---|---|---|
| Proxies | 21.3 | 8.8 | 8.3 |
| The shim, one thread | 10.8 | 11.2 | 8.7 |
| The shim, 256 threads | 21.8 | 8.8 | 8.6 |

The shim also binds each server to its host's address. All hosts then share one shuffle port, so Hadoop's signed requests need no HTTP proxy, and kernel routers no translation of ports.

## Paths

The forwarder reads the mark from the server's socket over netlink before each send. A mark does not say whether it came from an assignment or the standing plan, so both count as placed.
A hook cannot rehash, so `local-adaptive`'s rule runs in the forwarder. `routers-weak` with seed 11, on emulated switches, side by side:

| | `local` | `hedera` | `local-adaptive` | `foreflow` |
|---|---|---|---|---|
| Proxies | 67.0 | 40.6 | 31.9 | 29.5 |
| Hooks | 69.4 | 40.5 | 34.5 | 27.8 |

On kernel routers `foreflow` took 34.1 s, with only 57% of its bytes marked.

## What the checker judges

A proxy checked its lease for each packet. An agent now knows only which marks it asked for, so the forwarder records what really left with one. Under 220 random faults, until the run
broke off, the latest of 10,509 such records was 188 ms after its agent's last answered nonce. Two cases differ from the proxy's:

- A machine that wakes from a pause sends with its old marks until its hook has run, though a new leader may be in office. Packets are therefore held to the 200 ms, and not to epochs.
- A hook that gets no core takes its marks off late: 206 ms once under faults, and 248 ms once in a demo with none, at loads of about 150 and 180. Under a fault that breaks the promise.
  With none it is the figure `late_mark_max_ms`, since a demo would otherwise fail for crowding its own machine.

## What the move found

- **Clients from loopback had no host.** A reducer that dials its own host's loopback address comes from 127.0.0.1. On two hosts, MapReduce's predicted share was 46 and 50%.
- **A reducer comes back before the server sees it leave.** Hadoop's reducers desert a reply when short of memory, and the server's thread may be waiting for the disk. 84 and 87% was predicted.
  Letting the new fetch share the old one's transfer gave 95 and 99%. Also keeping a deserted transfer, in place of announcing it anew, gave 100%.
- **Spark 4.3's SASL encryption loses messages.** Once it has wrapped a plain buffer, its `count()` is 0. If the socket is full then, Netty takes the message for sent. The class does this with no
  hook or shim, and with scaled buffers a sort had 2 to 7 failed fetches. The lab leaves servers' buffers whole under that setting.

An overloaded demo had once reported right answers as "not verified". Killing machines under 36 jobs gave 30 failed fetches, and did not reproduce it. The driver did give Spark's listeners only 10 s to count
tasks, which would have that effect, and now waits for them.

**Lost.** `emulation_valid` no longer notices a server that is short of processor time, which now looks like a full socket.
