# Steering on Linux routers

These runs use ordinary TCP over [kernel routers](../../../lab/emulator/README.md#kernel-routers), with [marks](../../../docs/steering.md) for paths and classes.
They are of commit 76d896f3, and shared 32 virtual cores of an AMD EPYC with other work, at loads of 11 to 114. Every byte or answer was checked. The uplinks are slow, from 10 to
78 Mbit/s after `scale`, and socket buffers are small to match, so the cost of reordering at real rates is not measured. No
hardware switch was tested.

"Weak" means that three of the 16 uplinks run at a quarter of their rate. Times are whole makespans in seconds, and each run is listed.

## Real Spark

One sort on eight hosts, in three alternating rounds. The disks are fast, so the network sets the pace.

    ./foreflow demo scenarios/routers-spark-weak.yaml --fabric kernel --policy stock,foreflow --repeat 3

| Fabric | Hashed (`stock`) | `foreflow` | Gain of the median | The uplinks alone would need |
|---|---|---|---|---|
| Weak | 94.6, 103.5, 93.7 | 27.6, 29.8, 30.2 | 3.2 times | About 18 |

Hashing does so badly on weak links because a Spark connection keeps its spine. The job ends when the unluckiest one does. On healthy links, [an earlier release](../proxy-steering.md) gained only 1.17 times.

## Replayed nights

    ./foreflow run scenarios/routers-weak.yaml --fabric kernel --policy local,foreflow --seed 11

| Night | Seeds | `local` | `foreflow` | Gain of the median | Bound with healthy links |
|---|---|---|---|---|---|
| `routers-weak` | 11 to 13 | 133, 89, 72 | 26.3, 27.7, 28.1 | 3.2 times | 15 |

On `routers-weak` Foreflow takes about 1.5 times the bound for the weak links. A rack has only a dozen busy connections there, and
each can use one uplink at a time, so some uplinks stand idle.

## Faults

    ./foreflow run scenarios/routers-lost-leader.yaml --fabric kernel --policy foreflow --seed 11
    ./foreflow run scenarios/routers-dead-links.yaml --fabric kernel --policy foreflow

| Fault | Figure | Worst in each of three seeds |
|---|---|---|
| The leader is killed, paused and cut off under load | From the fault until an agent last gave a mark | 139, 139, 115 ms |
| | Until the last marked packet reached a leaf | 129, 148, 75 ms |
| Each spine loses its link to the senders, and then to the receivers | The longest stall of a fetch | 338, 591, 406 ms |

No fetch failed or was retried, and the checker found no broken promise. The stalls rest on the lab's routes avoiding a dead link
after 100 ms. A network that takes longer stalls its connections for longer, with marks or without.
