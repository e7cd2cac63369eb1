# The proxy's steering on Linux routers

These runs use ordinary TCP over [kernel routers](../../lab/emulator/README.md#kernel-routers), with [marks](../../docs/steering.md) for paths and classes.
Unless it says otherwise, each ran alone on 8 virtual cores of an AMD EPYC. Every byte or answer was checked. The uplinks are slow, from 10 to
78 Mbit/s after `scale`, and socket buffers are small to match, so the cost of reordering at real rates is not measured. No
hardware switch was tested. The runs are of commit 94778937 or before, whose agents marked their own sockets as proxies.

"Weak" means that three of the 16 uplinks run at a quarter of their rate. Times are whole makespans in seconds, and each run is listed.

## Real Spark

One sort on eight hosts, in three alternating rounds. The disks are fast, so the network sets the pace.

    ./foreflow demo scenarios/routers-spark-weak.yaml --fabric kernel --policy stock,foreflow --repeat 3

| Fabric | Hashed (`stock`) | `foreflow` | Gain of the median | The uplinks alone would need |
|---|---|---|---|---|
| Weak | 100.0, 97.5, 98.5 | 31.6, 31.8, 31.8 | 3.1 times | About 18 |
| Healthy (`routers-spark-healthy`) | 32.7, 31.6, 27.7 | 28.7, 27.0, 26.2 | 1.17 times | About 14 |

Hashing does so badly on weak links because a Spark connection keeps its spine. The job ends when the unluckiest one does.

## Replayed nights

    ./foreflow run scenarios/routers-weak.yaml --fabric kernel --policy local,foreflow --seed 11

| Night | Seeds | `local` | `foreflow` | Gain of the median | Bound with healthy links |
|---|---|---|---|---|---|
| `routers-weak` | 11 to 13 | 73, 99, 120 | 29.0, 30.5, 29.9 | 3.3 times | 15 |
| `lab-degraded` | 1 to 3 | 236, 201, 234 | 85.5, 78.9, 81.3 | 2.9 times | 46 |

`lab-degraded` has 24 hosts, 30 jobs, disks that collapse, one weak uplink and two busy ones. Its two policies ran side by side on
32 cores. Agents lost their leases several hundred times in each run there, and about 77% of the bytes were marked.

On `routers-weak` Foreflow takes about 1.6 times the bound for the weak links. A rack has only a dozen busy connections there, and
each can use one uplink at a time, so some uplinks stand idle.

## Faults

    ./foreflow run scenarios/routers-lost-leader.yaml --fabric kernel --policy foreflow --seed 11
    ./foreflow run scenarios/routers-dead-links.yaml --fabric kernel --policy foreflow

| Fault | Figure | Worst in each of three seeds |
|---|---|---|
| The leader is killed, paused and cut off under load | From the fault until an agent last gave a mark | 152, 138, 152 ms |
| | Until the last marked packet reached a leaf | 160, 169, 199 ms |
| Each spine loses its link to the senders, and then to the receivers | The longest stall of a fetch | 260, 270, 260 ms |

No fetch failed or was retried, and the checker found no broken promise. The stalls rest on the lab's routes avoiding a dead link
after 100 ms. A network that takes longer stalls its connections for longer, with marks or without.

Stalls can be longer than the table's. With `--seed 11` on an idle machine of 32 cores, the longest was 495, 541 and 1,168 ms in three runs of commit d62630ae.
