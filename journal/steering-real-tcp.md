# Steering ordinary TCP

At 32c34be only the emulated switches could follow a path. On real sockets nothing was steered, and the simulator put the cost
of that at 760 s against 305 s on a night with weak uplinks.

## What the prototype had shown

A 17-line patch put the spine and the class into the socket's DSCP. This is real Spark's reduce stage on eight hosts and kernel
routers, in seconds, as the median of three runs.

| | Healthy | Three uplinks at 25% |
|---|---|---|
| Hashed | 25.6 | 48.5 |
| Paths | 22.5 | 30.7 |
| Paths and classes | 21.1 | 26.6 |

It also tried the alternatives, on a synthetic shuffle with weak uplinks.

| Way | Result | Why not |
|---|---|---|
| Hashed | 73 s | |
| Even spreading by DSCP, with no counters | 67 s | A weak link gets its full share |
| Weights from the senders' `TCP_INFO` | 26 to 34 s | It blamed healthy links too |
| Rehashing slow flows with `SO_CNX_ADVICE` | 34 s | It needs no switch set-up, but works only on IPv6 |
| Weights from the switches' counters | 26 s | Kept |

Its traps shaped the code. Java 17's own sockets accept `IP_TOS` on a dual-stack socket and mark nothing, so marks use Netty's
epoll transport. A fixed next hop dropped everything for 3 s when the spine's far link died, so a stalled connection loses its
mark. Strict priority starved TCP for 7 s, so each class has a floor of 3%. A move each second cost 2.7% in resent bytes under
CUBIC and 20% under BBR, and ten a second cost 25% and 50%.

## Code points

The prototype's `ip rule tos` sees only three bits, which is four odd values and so four spines. We match whole values with
nftables instead and turn them into a firewall mark. That works for IPv6 and for up to 20 spines, and it leaves alone a site's
even values that happen to share those bits. It costs a dependency on `nft`. With four spines the values are the prototype's,
so a switch that can mask still needs only four rules.

## No hook in the data path

The first draft checked the lease and counted bytes at each write. Spliced blocks then needed a hook of their own. But the kernel
marks a packet when it sends it, not when it is written, so writes are the wrong thing to watch. The agent now sets the mark when
a block starts, and looks at `TCP_INFO` every 25 ms for marked sockets only. An agent that wakes from a pause can therefore write
under a stale mark for one turn of its loop.

## How often a connection may move

An executor's blocks share a connection, and each has its own assignment. We expected the cost of reordering to make this the
important setting. This is the makespan of `routers-weak` on kernel routers, one run for each of three seeds.

| Least time between moves with packets in flight | 0 | 0.5 s | 2 s | 5 s |
|---|---|---|---|---|
| Seed 2 | 27.6 | 27.8 | 26.7 | 28.8 |
| Seed 3 | 29.8 | 27.2 | 28.1 | 29.7 |
| Seed 4 | 28.1 | 29.2 | 29.5 | Not run |

It hardly matters here, where socket buffers are scaled down to about ten packets. We kept 2 s for the prototype's figures
under BBR, which this fabric does not run. A connection with nothing in flight moves at once.

## Stalls that are not faults

The first rule left a stalled connection unmarked for a second. Only 70% of the bytes were then marked, against 98% with the
controller's order turned off. The stalls were low classes waiting their turn, and each one promoted its connection to the top
class on a hashed path. With 100 ms, 95% were marked, and with 250 ms about 90%. We took 250 ms, which covers TCP's first
retransmission, and count it from the stall's end. That change also took the worst stall at a dead link from 560 ms, in one run,
to 260 or 270 ms in three.

## Why the night stays far from the bound

On `routers-healthy` the simulator itself needs 1.42 times the bound, and so TCP is not the main cause. Our guess was collisions,
since a rack has a dozen connections for four uplinks and the paths are dealt out seconds ahead. So we tried choosing each spine
when the block starts, by the flows that are really running (`experiments/least-loaded-spine`). These are simulated makespans
for three seeds.

| Choice | `routers-healthy` | `few-fast-flows` | `few-fast-flows-weak` |
|---|---|---|---|
| As assigned | 21.7, 21.6, 22.7 | 27.5, 27.5, 27.9 | 32.8, 31.4, 31.3 |
| Least loaded, by this host's flows | 21.2, 20.9, 21.9 | 27.3, 27.1, 27.8 | 32.3, 31.2, 32.1 |
| Least loaded, knowing every link's flows at once | 21.7, 21.0, 20.6 | 27.5, 27.0, 27.3 | 32.2, 30.7, 30.7 |
| One uplink of four times the rate | 16.9, 16.5, 16.8 | 21.5, 21.4, 21.5 | |

Even perfect knowledge gains about 4% at most, so we built none of it. The last row shows where the time is. We infer that
reducers' open fetches pile up on a few connections, and one connection can go no faster than one uplink. Only spreading a
connection over several spines at once would help, and TCP takes that for loss. A [later design](paths-of-fast-flows.md) proved that wrong.

## A night that we had not tuned on

`lab-degraded` gained 2.9 times over `local` on 32 cores. We first ran it on 8 cores at `scale: 128`, where it gained only 1.5 and
2.4 times: 112 against 167 s, and 98 against 231 s. The load average was up to 90, agents lost their leases about 2,100 times in a
run, and under 40% of the bytes were marked. Steering needs an agent that gets a core within its lease. `emulation_valid` stayed
true through that, because it judges only the emulated disks when the kernel carries the packets.

## Counters that stand still

Switches and `snmpd` refresh their counters every few seconds and repeat them meanwhile. Read four times a second, a full link
would seem dead and then faster than its rate. The reporter takes a reading as new only when a counter has moved. `SamplesTest`
holds the planner's estimate of a quarter-speed link between 21 and 29% for refreshes of up to 15 s. SNMP has no queue depth, so
discards stand in for a queue. We chose SNMP over gNMI because there is a real server to test against in Debian.

## One namespace for all hosts

| Option | Verdict |
|---|---|
| A network namespace for each host, as in the prototype | Every control connection then needs TLS and a management network, and every fault that the lab can play needs a second implementation |
| One namespace with a link for each host, and only the routers in their own | Kept. Policy rules send a host's packets out by its link, and the first leaf translates the address that was dialled |

The kept one runs with no root, and the lab's faults and reports work unchanged. Its price is Hadoop, whose proxy dials the
topology's address and so cannot be told apart by host. The printed rules and `doctor` were also tried once on hosts in
namespaces of their own, on IPv4 and on IPv6.
