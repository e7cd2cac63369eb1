# Figures up to commit 32c34be

These pages were `docs/performance` at commit 32c34be. **They are not true of today's product.** Since then one block cache has
replaced four kinds of reading ahead, the simulator has come to share connections and charge timeouts as Spark does, and relays
have been added. They are kept because the journal's earlier entries argue from them. [Current figures](../../docs/performance.md)
are in the manual.

| Page | What it measured |
|---|---|
| [Makespan](makespan.md) | Simulated nights, held-out nights, what each part earned, old counters and slow placement |
| [Read-ahead](read-ahead.md) | Small blocks, by block size and memory |
| [Replay](replay.md) | Nights on real processes, and forty hosts on separate machines |
| [Spark](spark.md), [Hadoop](hadoop.md) | The demos, TPC-H and short queries |
| [Real cluster](real-cluster.md) | Spark on capped virtual disks with ample memory. Its finding that 8 MB of kernel read-ahead does as well does not hold when memory is short |
| [Job rules](job-rules.md), [traces](traces.md) | Priorities and tenants, and the Facebook trace |
| [Faults](faults.md), [storms](storm.md) | The promises under faults, and placement with no relays |
| [Storms with a stalling generator](storm-with-a-stalling-generator.md) | A busy night and a failover, as published with 0.3.0 |
| [Storms in release 0.4.0](storm-of-0.4.0.md) | Busy nights and failovers of 2,400 to 10,000 hosts |
| [Simulator](simulator.md), [commands](commands.md) | Their speed, and the simulator's accuracy |
| [Later simulations](simulated.md) | Harrow, foresight, larger blocks and single jobs, at the commits that it names |
| [The proxy](proxy.md) | Crowds of readers, and restarts under the supervisor |
| [The proxy under faults](proxy-faults.md), [its steering](proxy-steering.md) | Release 0.2.0 under 1,143 faults, and on Linux routers |
| [A night on 200 hosts](two-hundred-hosts.md) | A replay on separate machines, with the proxy |
| [The first hook](first-hook.md) | Single shuffles and queries on separate machines, at commit f785f10f |

## Figures of releases 0.2.0 to 0.3.1

These pages were in the manual of 0.3.1. All precede [the present host scheduler](../one-reader.md) and steering around disks.

| Page | What it measured |
|---|---|
| [The flat night](0.3/flat-night.md) | A night on hosts of one disk |
| [Single jobs](0.3/real-kernel.md), [Hadoop](0.3/hadoop.md), [no jar](0.3/no-jar.md) | Shuffles and queries on real kernels |
| [Spark](0.3/spark.md), [replay](0.3/replay.md), [steering](0.3/steering.md) | The demos, prediction, TPC-H, and paths on Linux routers |
| [Makespan](0.3/makespan.md), [read-ahead](0.3/read-ahead.md), [parts](0.3/parts.md), [job rules](0.3/job-rules.md), [traces](0.3/traces.md) | Simulated nights |
| [Data path](0.3/datapath.md), [idle nodes](0.3/rest.md), [commands](0.3/commands.md), [replication](0.3/replication.md) | Costs |
| [Emulation](0.3/emulation.md), [simulator](0.3/simulator.md) | The lab's accuracy |
